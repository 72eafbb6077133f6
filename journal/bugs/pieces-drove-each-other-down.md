# A tight router's pieces drove each other down, and the whole stayed there

## Who found it

A developer of the budget, a model.

## How it showed

`test_unlisted_core_is_tight[whole_path-2]` ran past its 600 s on one draw of flows. Its core allows 10 replies a second, and was asked once a second for 850 s.

## Cause

The core answered from three addresses that were not yet tied together. Each had a limit of its own, all drained one bucket, and so each went down the ladder.
They also spoilt each other's trials, after which the next one waits for 800 replies. The joined router kept one piece's limit and that wait.

## Fix

When two pieces that have both answered are joined, a limit under 10 a second from this round gets its trial at once.

Lifting such limits at the join was not chosen. A true one would have to be learned again, and might be missing from the map after a late join.

## Test

`tests/budget/test_joins.py`. The three cases of the first test failed before.

## Cost

In virtual time, that draw now takes 356 s. On the present draws, seed 16 went from 589 to 319 s, seed 17 from 404 to 420, and seeds 0 to 15 stayed as they were.
A router that truly allows under 10 a second is overrun for 6 s after such a join, if probes wait for it.
