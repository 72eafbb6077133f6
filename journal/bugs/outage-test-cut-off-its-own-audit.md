# An outage test cut off its own audit

## Who found it

A developer of the planner, a model.

## How it showed

With an outage at a round's start, the audit said that 8 of 16 targets were `reached` and "truly dark". This was listed as a known issue.

## Cause

The test was wrong, and the map right. Those 8 targets are drawn as hosts that answer, and the map's endings equal those of a round without an outage.
The test makes its outage by patching the emulator's class. The audit learns the true endings from another instance of that class, at time 0,
which lay in an outage that begins with the first probe. So to the audit every target was dark.

## Fix

The test's outage spares what is asked at time 0. The round's probes, the outage and the assertions are as they were. The product is unchanged.

## Test

`test_an_outage_that_is_on_when_the_round_starts_is_waited_out` in `tests/shard/test_deep_outages.py`, which is no longer an expected failure.
Outages from the start beyond hops 3, 4, 5 and 6, with and without a takeover, all gave right endings and paths.

## Cost

None.
