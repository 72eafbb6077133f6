# A router that forwards by ingress gave every path a false branch

## Who found it
An independent test on networks of its own, on real processes.

## How it showed
Two vantages entered a hub and left by `x1 x2`, and two others by `y1 y2`. All 48 paths listed both `x2` and `y2`, and `drain` took each for a way round the other.

## Cause
No vantage had met both `x1` and `y1`, so the builder took them for reply sources of one router. That router then had two next hops.

## Fix
Two such addresses are two routers if no address leads to both, and they lead on to no common router or the inventory lists them apart. The router before them becomes one node for each.
Taking `x2` and `y2` for reply sources too was tried first. It mended branches of equal length only, and `drain` then counted 48 pairs for 24.

If each way has one unlisted router, the packets equal those of two routers in a row that answer from the way back. Paths are right then, and `drain` takes both ways.

## Test
`test_a_listed_router_that_forwards_by_ingress_is_no_balancer` in `tests/planner/test_recurring.py`.

## Cost
Such a router's nodes lend each other no branches. No probes.
