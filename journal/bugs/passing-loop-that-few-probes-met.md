# A passing loop that few probes met left a link and a measured hop

## Who found it
Our own panel: 50 times `churn`, 160 prefixes, seed 83007, with faults, in virtual time. It is open.

## How it showed
A loop lasted some 10 s. Its way back was published as a link, and one of its replies as a `measured` hop past a path's end. That map had 96.9% of its links: four at the same router were taken for `per_packet`.
The warm round of seed 83010 has a false link across a gap, between two addresses of one router. It looks like a loop through a silent router, and was not examined.

## Cause
- The link's flow met the far router 42 s earlier and two hops nearer. Rechecks look for one turn only within a batch of results, and that answer had been outdated since.
- The hop was the only reply to a silence's second look. It lay within the census's distance, which was another vantage's, so `Strays` did not ask again.

## What is left to try
The builder could doubt a pair whose only flows met its far end two hops earlier, outdated rows included, toward a prefix that does not loop.
Sparing second looks only toward prefixes that loop was tried, and left that hop as it was.

## Test
`test_nor_is_a_step_a_link_by_which_a_flow_came_back_to_a_router` in `tests/maps/test_links.py` is expected to fail. The measured hop has none.
