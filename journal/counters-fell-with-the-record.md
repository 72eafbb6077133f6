# A round's counters fell when the control store was lost

## Who found it

An independent tester, a model, saw it once after a rollback. A developer, a model, reproduced it.

## How it showed

With the embedded store wiped and the leader frozen, the round's `probes` went back to 0.

## Cause

[The counts](counters-fall.md) were only in the record and in the leader's memory.

## Fix

Every replica keeps the highest counts that it has read, and a new leader starts from those. They are still lost if all replicas restart without the record,
and so is a write of the last tenth of a second. Saving them in the result store would cost a sync on every replica each second.

## Test

`test_counters_do_not_fall_when_the_leader_is_lost_with_the_record` in `tests/fleet/test_lesser_faults.py`.

## Cost

None.
