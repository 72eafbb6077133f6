# A replica could not start on a read-only disk

## Who found it

A developer of the operator's tools, a model.

## How it showed

`hopfleet coordinator` exited at once, though one that is already running [waits for its disk](read-only-disk-ends-replica.md).

## Cause

Its lock file was opened for writing.

## Fix

On such a disk it is opened for reading, which is enough for a local lock.

## Test

`test_a_replica_starts_on_a_read_only_disk_and_catches_up_once_it_is_mended` in `tests/fleet/test_lesser_faults.py`.

## Cost

None.
