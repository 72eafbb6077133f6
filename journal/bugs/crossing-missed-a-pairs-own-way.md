# An exact `crossing` left out pairs whose path lists the router

## Who found it
A review of the fix that lists a pair's own longer way.

## How it showed
Over 40 random routers, 60 of 72,700 crossings were missing on `small` 9601, and 5 of 53,243 on 9603.

## Cause
A quick test spares most pairs the work. It knew a tree's ways and a pair's replies, but not the ways that such a reply adds, on which the router need not have answered.

## Fix
A pair with a reply off its spine gets its own graph before it is ruled out.

## Test
`test_a_router_counts_on_a_way_that_only_the_pairs_own_reply_adds` in `tests/maps/test_ways_round.py`.

## Cost
Those exact counts took 21 s of CPU for 5.7, and 28 for 12. Pairs that cross were worked out in full before, so the busiest routers' counts change least. Not measured at full size.
