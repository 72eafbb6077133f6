# A backup of the first two releases was restored without a hold

**Found** by a new test that restores a copy of each release's store. After `hopfleet restore` of a copy that aa2a0c9 or 5ea5549 had written, the fleet was not held.
So it would probe under the backup's budgets without `hopfleet confirm`, and use the lost maps' numbers again.

**Cause.** A restore holds the fleet by beginning a new generation, and those stores have none to follow. They also pass for original disks, as they must in an upgrade.

**Fix.** For such a store, `restore` itself notes that the fleet has gone back.

**Test.** `tests/store/test_released_backups.py`. **Cost:** none.
