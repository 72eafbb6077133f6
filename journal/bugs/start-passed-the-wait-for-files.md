# A round's start passed the wait for a late replica's files

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

After snapshots were put back, two replicas without input files waited for the third. `round start` ended the wait, and the third's blocklist was
then never read: 438 probes went to blocked space.

## Cause

Only the check after a restart refused to go on without any files, and only it recorded whose files were unread. A start or a reload cleared the wait all the same.

## Fix

Whatever ends the wait makes the same check, and records who was away.

## Test

`test_a_rounds_start_does_not_pass_the_wait_for_the_only_files` and the test after it, in `tests/coordinator/test_copies.py`.

## Cost

None.
