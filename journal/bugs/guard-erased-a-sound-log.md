# After all disks had filled, a guard erased its sound log

## Who found it

An independent tester of the core, a model.

## How it showed

Each etcd ended on its full disk. Room was made on two, and the third was replaced. Every guard then said `only 1 of 3 members hold the cluster's data`.

## Cause

A plan put a member that had failed in the place of another that had, and told it to start empty. It emptied its directory at once, though nobody could start to fill it.

## Fix

A member that has failed no longer stands in for one that has. And a stand-in keeps its log until another member has been seen running, twice.

## Test

`test_a_member_that_has_failed_is_not_emptied_to_stand_in_for_another` in `tests/control/test_restart.py`, and `test_no_log_is_emptied_before_another_member_is_up` in `tests/control/test_hindered_restarts.py`.

## Cost

None measured.
