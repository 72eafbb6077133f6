# A short round swallowed a change, and a cancelled one blinded the monitor

Independent tests of monitoring found both.

## How it showed
A move 15 s before a round of a minute gave no event. After an early `round cancel`, 32 of 1,867 links were watched.

## Cause
Each start and end of a round makes a new monitor, which drops the inquiries under way, and the last one's map had the change. The monitor took the map that the planner learns from, however little that had.

## Fix
A monitor that starts within two minutes of a round's end first concludes the map before. A cancelled round's map is watched only if there is no whole one.
At first it sent no sentinels while it waited for its inquiries, and missed a short failure. Those of links and pairs now go on.

## Test
`test_a_move_just_before_a_round_is_reported_and_its_end_closes_it` in `tests/monitor/test_origins.py`; `tests/monitor/test_containment.py`.

## Cost
After a short round, the new map is watched 16 s later, or up to two minutes if something has changed.
