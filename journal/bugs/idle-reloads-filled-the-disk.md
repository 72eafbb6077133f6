# Every reload stored the job again

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

Eight reloads of 200,000 unchanged targets added 7 MB to a replica, until the next round.

## Cause

The job holds what was seen of each replica's files, and that included their age.

## Fix

The age, and whether a file is open, are not stored. Only the look that is under way needs them.

## Test

`test_a_reload_without_an_edit_stores_the_same_job` in `tests/coordinator/test_copies.py`.

## Cost

None.
