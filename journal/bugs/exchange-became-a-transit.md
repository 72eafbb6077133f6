# An exchange became a transit AS

## Who found it
An independent test against reports from the field.

## How it showed
With its LAN in the routing table, its AS entered every path across it and took a member's border router.

## Cause
Each peer's address was a surprise unless one end of its link was in that AS.

## Fix
A /64 that paths cross in one hop, from one router of another AS to several more, says nothing of who operates a router.

## Tried and failed
Without the one router before it, the rule dropped a real AS whose two hops lay on either side of a third party's address.
An independent test of the fix then showed that it dropped a transit which numbers its links from one /64. So nine in ten of a LAN's addresses must each lead to a single AS.

## Test
`test_an_exchange_that_announces_its_lan_is_no_transit` in `tests/maps/test_ases.py`.

## Cost
No figure of `bench.ases` changed on six `small` networks. An exchange that is seen with one peer only still looks like a transit.
