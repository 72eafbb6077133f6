# Restoring a copy of a store undid revocations

**Found** by an independent test of the operator's tools, from reading. The manual called a stopped replica's store a backup, but had it restored by hand, over the earlier data.
So later revocations and map numbers lasted only in agents, nothing named the valid tokens, and nothing checked the copy.

**Fix.** `hopfleet restore` takes such a copy, and keeps from the earlier data what it does for any backup. A copy has no list of its contents, so it is checked against the count that its replica noted when it stopped.
The old way still works, as a restore onto empty disks.

**Test.** `test_a_stopped_replicas_copy_is_checked_and_keeps_later_revocations` in `tests/store/test_backups.py`. **Cost:** none.
