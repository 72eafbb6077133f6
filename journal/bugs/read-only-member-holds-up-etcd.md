# After a restart of all replicas, one read-only disk kept etcd from starting

## Who found it

An independent tester of the fixes, a model.

## How it showed

All three were restarted, a on a read-only disk. There was no probe and no status.

## Cause

a's guard ended on the error, and so forgot that its etcd had failed. Every plan chose a again.

## Fix

The guard stays, and reports the failure as it does a crash of etcd. The next plan passes it over.

If a's log is ahead of all others, no plan is safe without it: see [the longest log](longest-log-on-a-read-only-disk.md).

## Test

`test_a_member_whose_disk_takes_no_writes_is_passed_over` in `tests/control/test_hindered_restarts.py`.

## Cost

One failed plan, of about a second.
