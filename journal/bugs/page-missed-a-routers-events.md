# The page missed the events at a router's other addresses

## Who found it
A reading of the page, after the same mistake had been found in a path's events.

## How it showed
A router's panel warned of no event that named it by an unconfirmed alias, or by a listed address that the round had not met, as a new link's is.

## Cause
The page compared an event's ends only with the interfaces that had answered and were confirmed.

## Fix
`neighbourhood` also gives the further addresses that may be the router's, and the page looks for those too.

## Test
`test_a_router_has_the_events_at_its_other_addresses` in `tests/api/test_page_tells_the_truth.py`.

## Cost
The first `router` question to a map works out its possible routers, as a drain does.
