# A `latency` event from before an upgrade never closed

A review of the fixes to monitoring found it.

## How it showed
If the last router and the target differed by 20 ms, the return gave another open event.

## Cause
478ac3b1 timed the router, and its times were compared with those of the target.

## Fix
An event's witness names who was timed. One without it is timed at the router until it closes.

## Test
`test_a_latency_event_that_was_timed_at_the_last_router_ends` in `tests/monitor/test_returns.py`. Its first form slowed a link before the router, so that router and target did not differ.

## Cost
Eight probes a minute for such a pair.
