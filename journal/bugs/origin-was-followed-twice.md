# An origin with two subjects was followed twice

An independent test of the monitoring fixes found it, by reading.

## How it showed
An origin had been in a shared outage and in one of its own, both ended. A new monitor reported its next outage twice.

## Cause
`Outages.resume` began one follower for each story.

## Fix
A follower whose outage has ended hands its flows to another of the same origin, if there is one.

## Test
`test_an_origin_that_has_had_two_subjects_has_one_event_for_its_next_outage` in `tests/monitor/test_returns.py`.

## Cost
None.
