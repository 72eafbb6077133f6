# A dead uplink showed as silent hops on watched paths

## Who found it

An independent tester of the planner's fixes, a model.

## How it showed

A vantage stopped hearing in mid-round. Its watched paths read `* * * * a b c`, though no router is silent.

## Cause

A silence between two replies needs a proved link. One before the first reply needed only unanswered probes.

## Fix

It must now also be in the path that the vantage's tree gives. Otherwise those hops are `unknown`.

## Test

`test_what_a_vantage_missed_after_its_uplink_died_is_no_silence` in `tests/shard/test_absences.py`.

## Cost

None in probes.
