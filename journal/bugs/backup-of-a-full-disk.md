# The backup of a replica that could not catch up silently lacked maps

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A replica with a full disk was stopped and backed up as the manual says. Nothing was logged, and after the restore the newest map was gone.

## Cause

[The last copy before a stop](backup-lacks-the-newest-map.md) ignored every error but a timeout, and was skipped by a replica that had not caught up.

## Fix

All of these log the error that the manual names. A disk without room cannot be made a whole backup.

## Test

`test_a_replica_that_cannot_take_the_map_knows_that_it_is_no_backup` in `tests/store/test_restores.py`.

## Cost

None.
