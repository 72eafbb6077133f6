# The outage of a removed target counted for a week

An independent test of the monitoring fixes found it, by reading.

## How it showed
A lost prefix was taken from the targets. `hopfleet_open_events` went on counting it.

## Cause
No probe could show its return, and only that closed it.

## Fix
Each monitor tells the leader which outages have no prefix or no vantage left in the job. They stay open, since nobody saw them end, but are not counted until their targets are back.
A link stays counted: other prefixes than its witnesses' may need it.

## Test
`test_a_covering_prefix_ends_no_outage` in `tests/monitor/test_stand_ins.py`, and `test_an_outage_that_has_left_the_job_is_not_counted_until_it_is_back_in` in `tests/store/test_events.py`.

## Cost
One more field in a monitor's report and in the log.
