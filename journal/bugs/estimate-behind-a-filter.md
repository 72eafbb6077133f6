# The estimate called right paths wrong behind a filter

## Who found it
An independent test of the fixes to maps, on real processes.

## How it showed
Firewalls passed only the targets, which answered. All 144 paths were right, and the manifest estimated 0%, and at most 64%.

## Cause
The sample's flows go to other addresses of a prefix, and end at the firewall. The path's further hops then count as wrong. A filter that drops them does the same.

## Fix
A sampled pair asks the target's own address at the two hops after its trace's end. If a router answers, the estimate leaves out the other addresses' probes past that end.
The rest of such a path is then mostly untested, which widens the interval. Two silent routers right behind the filter still hide it.

## Test
`test_the_estimate_holds_the_truth_there` in `tests/planner/test_refused_neighbours.py`, with a filter that refuses and one that drops.

## Cost
At most two probes for each sampled pair, or 3,000 in a round.
