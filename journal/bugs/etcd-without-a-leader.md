# etcd could end without a leader after a whole restart

## Who found it

The project's own records, and an independent tester of the operator's tools, a model.

## How it showed

After every replica's `port` was changed, no leader was ever elected. Nor was one if a learner's log was the
longest, which is now reproduced.

## Cause

etcd takes a new address only with a quorum. And the longest log must be among those that start, but a learner
neither votes nor leads.

## Fix

A guard notes its address beside its log. If all are stopped and one has moved, they wait out a term and form
a new cluster, since the leader rebuilds the record. A learner that still has no leader after 30 s gives up
its log, and the voters start without it.

## Test

`tests/control/test_whole_restarts.py`.

## Cost

None in other restarts.
