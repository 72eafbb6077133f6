# A vantage that had missed a round was not watched

## Cause
Sentinels came from the latest map alone. With 600 agents, some are missing from every map.

## Fix
Once such an agent runs, the monitor reads up to three earlier maps, and runs a further monitor on each that helps (`monitor/charts.py`). That one sends sentinels only from the missing vantages, and has no rovers.
It reports only links that the later maps lack, and events about those vantages alone. A vantage that no such map has is reported as `missed`.

Merging the old rows into the new map's ids was not tried: every table of the monitor is by one map's ids, and inference needs that map's trees.

## Test
`tests/monitor/test_absences.py`; the first case was an expected failure.

## Cost
A further chart for each map that is read: at full size that was 9 s of CPU and 0.5 GB for the first. It was not measured again.
