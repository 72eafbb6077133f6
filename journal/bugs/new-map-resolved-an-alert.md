# A new map resolved an alert in mid-outage

Independent tests of monitoring, and of cases from the field, found it.

## How it showed
`pair_reachable` went back to 1 once a round had mapped the outage. `open_events` dropped a link that was still down.

## Cause
Both were relative to the latest map.

## Fix
A pair is judged by the witnesses of its origin's outage, which keep the old ending. One whose own trace got to no end in the round is not reached either. `open_events` counts an outage
until it ends. Nothing lets an operator retire a link, so it stops counting with the first round a week later.

## Test
`tests/monitor/test_origins.py`; `test_a_new_map_ends_no_outage` in `tests/events/test_log.py`.

## Cost
A link that was removed for good keeps `LinkIsDown` firing for a week.
