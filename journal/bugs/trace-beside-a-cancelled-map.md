# Beside a cancelled map, an unchanged trace was on another path

## Who found it
An independent test of the clients, on real processes.

## How it showed
With origins behind balancers of uneven branches, and a cancelled round as the latest map, 2 of 24 traces had the change `path`. The network had never changed.

## Cause
The comparison took the map's one flow for all of a pair's ways. A cancelled round may not have come to search the balancer, which `diff` allows for.

## Fix
Beside such a map `path` is `unconfirmed`. So is an `ending` on a branch that the map lacks.

## Test
`test_a_cancelled_map_may_lack_the_branch_that_a_trace_takes` in `tests/api/test_traces.py`.

## Cost
A true reroute is only `unconfirmed` there, though its hops are still marked `unmapped`.
