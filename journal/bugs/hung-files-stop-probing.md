# A replica whose files hung stopped probing again and again

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

After a restart, 47 of 60 seconds had no probe, and `status` named no problem.

## Cause

The leader stopped probing to read a late replica's files as soon as it answered any call. This one answered all but that for its files. Each such call also took a thread for good.

## Fix

The leader waits until it answers that very call. A replica has one look at its files under way at a time.

## Test

`test_a_replica_whose_files_hang_does_not_keep_stopping_a_restarted_fleet` in `tests/fleet/test_lesser_faults.py`.

## Cost

A late replica's files are read once more.
