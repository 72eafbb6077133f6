# Paths behind a per-packet balancer listed another prefix's last router

## Who found it
An independent test of the fixes to answers, on real processes.

## How it showed
Per-packet ways of 1, 1 and 4 routers meet, and two last hops follow. 24 and 52 of 160 paths, in two rounds, listed a router that they never pass. 0.4.0 had 5 on the first map.

## Cause
The guess was that members in the wrong tree had lent their last hops. No member was in the wrong tree.
A tail took its base's routers from all hops before its graft. But the short way brings routers from past the graft to hops at which the long way has not got there yet.
Such a router had also entered the tail's own spine.

## Fix
Only the furthest sightings tell the order of routers there. An address of the base that was seen further away than any that the tail shares with it is not the tail's.
It is left out of the tail's lists. A spine that holds one is rebuilt from replies, and its graph does not count in a drain. The second map now has no such path.

## Test
`test_a_tail_lists_no_router_that_a_short_branch_of_its_base_met_early` in `tests/maps/test_per_packet.py`.

## Cost
No probes. On four generated maps with 60 times the usual share of such balancers, no verdict on a path changed.
