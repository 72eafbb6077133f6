# The operator's router was put in a customer's AS

## Who found it
A pilot on Linux routers, with a dump of the operator's own table as `origins`.

## How it showed
A listed edge router had a customer's AS, so a drain of that AS stranded another customer.

## Cause
Three things. A router's own routes have an empty AS path, which was read as no origin. The inference never looked at the inventory.
And a router that ended the prefixes of several ASes was drawn toward each of them, although that is the mark of a provider.

## Fix
- An empty path's origin is `own_asn`, or else the AS of the peer that sent it. Another peer's explicit origin still goes first.
- Listed routers have one choice, the operator's AS. Unless set, each has the one with most of its addresses, among the ASes that other listed routers show to be the operator's.
  Without an origin it is an AS without a number, and is published as null.
- Addresses whose route has no origin are that nameless AS's too, so unlisted routers there stay out of the customers'.
- Only a last hop of one origin is drawn toward it.
- An AS path no longer drops a listed router as a third party between two neighbours.

One AS for the whole inventory, by a vote, was tried first. The emulator's inventories span three ASes, as those of merged operators do, and right AS paths fell from 99% to 57 to 93% on three of four networks.
Pinning every listed router without the setting was rejected: the manual has customers' routers listed for their limits.

## Test
`test_the_operators_router_is_never_a_customers` in `tests/maps/test_ases.py`, and `tests/inputs/test_exports.py`.
