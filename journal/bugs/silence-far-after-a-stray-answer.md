# A false silence lay far after the pair's own stray answer

## Who found it

The audit, on `small` `crowded` 93001.

## How it showed

One path had a silent hop 20 between two right hops. Its spine had gone wrong at hop 6, where the pair itself had met another router.

## Cause

A stray answer put only the silences beside it in doubt. Behind branches of unequal length each hop lists many routers, so the neighbours of a misplaced silence are easily right.

## Fix

A stray answer from which links lead on puts every later silence in doubt. Those that the vantage met, or that measured steps lead into, stand as before.

## Test

`test_a_silence_is_in_doubt_however_far_after_a_stray_answer` in `tests/maps/test_false_branches.py`.

## Cost

0.02 points of paths on 12 `small` rounds, measured without the condition on links.
