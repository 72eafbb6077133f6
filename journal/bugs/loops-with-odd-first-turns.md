# A loop's first turn was misread

## Who found it

The developer of the census, a model, with many more odd routers and loops than any profile has.

## How it showed

Looping targets were `traced` at the wrong router, or at a later turn.

## Cause

- A slow or tightly limited router missed three probes, and the loop seemed to begin later.
- A router that zeroes the flow label sent later turns over another parallel link than the first.
- Behind a per-packet balancer, or across a route change, the first turn mixed replies of several ways.
- A walk was reused for a prefix that enters the same loop at its other router.

## Fix

Retries wait for late replies, and a router that has dropped some gets 16. Where the two hops before
a turn share a subnet, probes toward the routers test whether the loop began there. A mixed turn is
put together from 16 replies at each hop, and a steady vantage is preferred. A walk is reused only
if its whole first turn repeats.

Testing the earlier turn like any other way back was wrong in one storm: two routers that hang on
one hub passed for one. Only the loop's own way in counts there.

With 25 times the usual share of per-packet balancers, 10 of 2,400 loops were wrong before, and
about 1 in 1,000 after.

## Test

The last three tests of `tests/planner/test_loop_ends.py`, and
`test_loops_beside_hubs_and_triangles`.

## Cost

Two more probes for each looping prefix. With that many per-packet balancers, a fifth more probes.
