# An agent that has missed a round is not watched

An independent test of the operator's tools found it, on real processes. **It is open.**

## How it showed
One agent of three was frozen during a round, and then ran again. A link on its own way failed, and no event came. Its watched pair's metrics vanished, and `status` had no problem.

## Cause
Sentinels are the last map's probes, and that map has none of this vantage.

## What was done
`status` now names such an agent as a problem until a round has mapped it. That is no fix. Two cures were weighed, and neither was built:

- Going by the map before, as after a cancel. With 600 agents most rounds lack one, so the monitor would usually be a map behind, and blind to all that is new.
- A second monitor on the map before, for that vantage alone. Both would own the links and origins that they share, and each subject must have one state. It needs a monitor whose baseline can span two maps.

## Test
`test_a_vantage_that_has_missed_a_round_is_watched_once_it_is_back` in `tests/monitor/test_sentinels.py` is expected to fail. The problem is tested in `tests/events/test_office.py`.

## Cost
None.
