# `trace --event` tried one vantage for a link from a silent router

An independent test of monitoring and answers found it, on real processes.

## How it showed
The event counted 36 paths of three vantages, and `trace --event` chose only among one vantage's 12.

## Cause
Such a link is named after one way into the silent router, and the pairs were drawn from those that pass the named address.

## Fix
If the named link spans a gap, and its pairs have fewer vantages than the event, they are drawn from all links into the far address. As before, only those are kept on which `path` shows the event.

## Test
`test_all_ways_into_a_silent_router_are_traced_for_its_link` in `tests/monitor/test_links.py`.

## Cost
One more search of the map for such an event.
