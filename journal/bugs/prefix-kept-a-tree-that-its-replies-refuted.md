# A prefix kept a tree that its own replies refuted

## Who found it
An independent test on networks of its own, at 30 replies a second.

## How it showed
One prefix of each origin is announced only to a provider that one vantage reaches by a long way. That pair's path ran to the last hop by its neighbours' way, went on, and reached it again: 2 to 4 of 720 paths in virtual time.

## Cause
The census had traced that way as a second opinion, but comparisons took only the first vantage's distance.
In the next round such a prefix had a tree of its own again, passed the other class's few tests, and rejoined it.

## Fix
When an origin's prefixes are placed, each whose second vantage met the last hop at a distance that its tree lacks is compared there.
A class of the last map that has joined another is asked at up to three routers which only its own tree passes. Two warm rounds of that network then had no wrong path.

A successor has not kept the second opinions, and a prefix without one is still [compared at few places](prefix-that-differs-for-one-vantage.md).

## Test
`test_a_prefix_is_told_apart_by_a_second_vantages_distance` and `test_and_stays_apart_in_the_next_round` in `tests/planner/test_shared_ways.py`. Three of their six seeds failed before.

## Cost
3% more probes on that network, in one run each.
