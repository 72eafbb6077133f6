# An outage of many origins ended with the first

A review of the fixes to monitoring found it.

## How it showed
After a round, one origin behind a failed link returned by another provider. `reachable` came for all.

## Cause
The event held only its first origin's witnesses. The others were in the memory of a monitor that had ended.

## Fix
Each further origin is reported too. The leader saves its witnesses without a new event, and hands them to the next monitor.
Keeping the event open while the link is down would be wrong once routing has found a way round.

## Test
`test_a_shared_outage_outlasts_one_origins_return_after_a_round` in `tests/monitor/test_returns.py`, and `tests/events/test_log.py`.

## Cost
The log of events has one more field, with up to 50,000 witnesses.
