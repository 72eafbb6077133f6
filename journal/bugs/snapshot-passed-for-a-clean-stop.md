# A disk snapshot passed for a clean stop

**Found** in the manual, which warned of lost data. One replica on an old snapshot and one that lagged went on without the third, which had the only copy of a write.

**Cause.** A clean stop is recognised by its directory's inode and time of change, and a snapshot of a whole disk keeps both.

**Fix.** A replica announces a new incarnation whenever it catches up. If another knows a later one than its disk does, its clean stop no longer counts.

**Left.** If the other replica was down all the while, the two disks are bit for bit those of a plain restart. Only waiting for every replica would be safe, and a majority is promised to go on.
Waiting was tried, and fails `test_after_a_clean_stop_a_bare_majority_resumes`. Nor can only some majorities go on: any two of three replicas' share one disk, which may be the snapshot.

**Test.** `test_nor_is_a_snapshot_of_its_whole_disk` in `tests/store/test_restores.py`. **Cost:** none.
