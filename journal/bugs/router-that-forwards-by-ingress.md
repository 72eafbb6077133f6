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

## Still open
With 24 vantages, each with its own way into the hub, 76 to 93% of paths were right on four seeds, and all in the one warm round that was run. The planner keeps a listed router as one node, and pairs only some ways in with a way out. The others get the first way that their tree has.
Having the builder replace steps that only another node of the router has changed nothing, since those ways in belong to neither node. Left to try: once a listed router's next hops toward one tree have no way in in common, follow a flow through each way in.

## Test
`test_each_of_many_ways_into_such_a_router_leads_on_by_its_own` is expected to fail.
`test_a_listed_router_that_forwards_by_ingress_is_no_balancer` in `tests/planner/test_recurring.py`.

## Cost
Such a router's nodes lend each other no branches. No probes.
