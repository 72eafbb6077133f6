# A loop's false last hop was `agreed`

## Who found it
An independent test on networks of its own.

## How it showed
A provider's router answers from an IPv4-mapped address toward its core, and from a global one toward the customer. All 8 looping prefixes got its second address as their last hop, with no sign of doubt.

## Cause
A router was taken to hide its address on every side, so a named hop and a nameless one were surely two routers. Nothing had been probed.

## Fix
That rule is gone, and such a loop is read like any whose routers cannot be probed. In virtual time that shape has the true last hop, as `likely`. Where only the way back is nameless, or both ends of the link, it is `inconclusive` with both candidates.

## Test
`test_a_router_that_hides_its_address_on_one_side_gives_no_false_last_hop` in `tests/planner/test_odd_loops.py`.

## Cost
A loop beside a router that does hide on every side is no longer sure.
