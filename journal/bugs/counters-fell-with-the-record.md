# A round's counters fell when the control store was lost

## Who found it

An independent tester, a model, saw it once after a rollback. A developer, a model, reproduced it.

## How it showed

With the embedded store wiped and the leader frozen, the round's `probes` went back to 0.

## Cause

[The counts](counters-fall.md) were only in the record and in the leader's memory.

## Fix

Every replica keeps the highest counts that it has read, and a new leader starts from those.
That left a write of the last tenth of a second, which one replica could show before the others had read it, and CI failed on it once.
So a status now hands its counts to every replica before it answers. They are still lost if all replicas restart without the record.
Saving them in the result store would cost a sync on every replica each second.

## Test

`test_counters_do_not_fall_when_the_leader_is_lost_with_the_record` in `tests/fleet/test_lesser_faults.py`.
`test_counters_that_were_shown_a_moment_before_the_record_is_lost_do_not_fall` strikes within that tenth, and failed 4 runs of 4 without the hand-over.

## Cost

One more call to each replica for a status, beside the one for its health.
