# A bundle after a router that one flow had met was not searched

## Who found it
`test_a_bundle_is_found_that_few_addresses_lead_to`, once its flows were redrawn.

## How it showed
15 of 16 links after a router were missing. One flow in 81 passes it.

## Cause
Only a comparison's flow had met it, after the search. Such a lead was followed by one link, and new flows to other addresses missed the router.

## Fix
If its next hop is new too, and those flows have missed it, flows to the same address search its next hops. Of four seeds, one still misses the bundle, as only the sample meets the router there.

## Test
That one, in `tests/planner/test_links.py`.

## Cost
One search for each such router, unless it or its next hops are busy.
