# A link from a silent router was counted for one vantage

An independent test of monitoring and answers found it, on real processes.

## How it showed
Three vantages entered a silent router by their own links. Its onward link failed, and the event had 12 of the 36 paths.

## Cause
The map has one link across the gap for each way in. The event counted the first that was lost, and absorbed the others later.

## Fix
Before the event, up to six of the other links across a gap to that address are tried. If none is crossed, all count.

## Test
`test_a_link_from_a_silent_router_counts_the_paths_of_all_ways_into_that` in `tests/monitor/test_links.py`.

## Cost
Up to 54 probes before such an event. It still names one vantage's router as `near`.
