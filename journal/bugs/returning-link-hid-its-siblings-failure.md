# A link that returned to its bundle hid another's failure

The test against random changes found it.

## How it showed
A map was made while one link of a bundle was down. A second link failed before the first one's `link_up`, and gave no event.

## Cause
`Failure.has_relieved` takes a link whose flows have all gone to a returned one for part of the way round. A parallel standby with a higher metric gives the same packets, and the map that could tell them apart is gone by then.

## Fix
A `link_down` keeps, in `beside`, the other branches that its paths had while it was up. Its return relieves none of those. A map that was made as the link changed may list both ways, so a relapse then keeps the earlier list.

## Test
`test_a_link_that_returns_to_its_bundle_relieves_no_other` in `tests/monitor/test_overlaps.py`.

## Cost
Up to 32 more addresses in a link's event. One that an earlier release saved has none.
