# The drain of an AS left out the paths through its silent routers

## Who found it
An independent test of the clients, on real processes.

## How it showed
Of 1,507 pairs that an AS with silent routers would strand, its drain named 667 on one map and 715 on the next. Its doubts covered at most 249 of the rest.

## Cause
An AS stood for the addresses that the map gives to it. A path whose routers there are all silent, or all taken for a neighbour's, was known in full and so counted as not crossing.

## Fix
`pairs_unseen` counts the further pairs that lead to one of its prefixes, or are silent between two ASes. Nothing tells whose a silent router is, so the count is wide.
On `field` 9701, where 31% of paths have a silence, a drain of one of the 55 ASes had doubts of 11% of all pairs, on average. No stranded pair was left out, of 9,047.

## Test
`test_the_drain_of_an_as_counts_apart_the_paths_that_may_pass_it_unseen` in `tests/maps/test_ways_round.py`. The tester's own network was not kept, so it was not run again.

## Cost
No probes. Such a drain looks up every target's origin.
