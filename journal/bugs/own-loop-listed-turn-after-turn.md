# A vantage whose own way loops got eight turns

## Who found it

An independent tester of the clients, a model.

## How it showed

An anycast prefix answered at one site and looped at the other. Paths to the second had 23 hops.

## Cause

The reader knew a loop only by the prefix's ending, and filled an unknown path with all the pair's replies.

## Fix

A path in which one address stands four times is cut before its second. It ends with `unknown`, since no census has settled its last hop.

## Test

`test_a_vantage_whose_own_way_loops_gets_one_turn` in `tests/maps/test_mended_paths.py`.

## Cost

No probes.
