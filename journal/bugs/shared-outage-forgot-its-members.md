# A shared outage forgot its members when it ended

An independent test of the monitoring fixes found it, by reading.

## How it showed
If the map was made during a shared outage, a new monitor watched only the first origin for a relapse.

## Cause
The log dropped the further origins' witnesses with the open event.

## Fix
It keeps them by that event's id, and the oldest go first.

## Test
`test_origins_that_join_a_shared_event_are_saved_without_another` in `tests/events/test_log.py`.

## Cost
Up to 100,000 more witnesses in the log's snapshot.
