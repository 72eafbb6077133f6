# After an upgrade, a restart without one replica passed for a restore

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

The fleet was upgraded in mid-round. When two replicas of three later restarted, they sent no probe.

## Cause

Earlier releases did not note whose disks they were, and nor did the check at the upgrade.

## Fix

That check now saves it, and nothing else of what it saw, so an edit that waits for its reload is still one. If no replica has the stored files unedited, the next reload does it.

## Test

`test_after_an_upgrade_a_restart_is_told_from_a_restore_and_edits_stay` in `tests/coordinator/test_copies.py`.

## Cost

The job is saved once more.
