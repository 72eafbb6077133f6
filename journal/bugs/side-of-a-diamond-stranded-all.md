# The drain of one side of a diamond stranded all its paths

## Who found it
An independent test of the fixes to answers, on real processes.

## How it showed
Unlisted `b m0|m1 z`, where z answers from its loopback and has a third neighbour. Draining m0 stranded 30 of 30 paths, and truly none. 0.4.0 was right.

## Cause
[An earlier fix](way-round-at-a-possible-alias.md) drains two addresses between the very same neighbours together, as they may be one router's. It ignored that alias probes had compared the two.

## Fix
Two addresses that both count their fragment ids, and were not found to share a counter, are not drained together. That map now strands none.
A router can keep a counter for each interface, so this makes a way round `inferred` and never `seen`.

Without such ids, two routers before one loopback give the same packets as one router with two links into it. The drain then warns, and names the other address as an unconfirmed alias.

## Test
`test_two_counters_before_one_loopback_go_round_each_other` in `tests/maps/test_ways_round.py`.

## Cost
None.
