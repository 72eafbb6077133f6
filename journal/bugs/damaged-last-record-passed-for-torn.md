# A last record that was damaged everywhere passed for a torn write

**Found** by an independent test of failing disks. An event's id was used twice, and a whole map lacked two confirmed results, with nothing in the log.

**Cause.** Nothing recorded how long a log was.

**Fix.** A replica syncs a segment's new end to a file of its own, after the record and before it confirms that. A record that all had confirmed, and that nobody has now, is lost like any other.

At first only a clean stop recorded the ends, which left out crashes. A mark behind the record would share its sector, and go with it.

**Left.** A tester of the fix found that a replica which never had the record vetoes that verdict. Damage on both other disks then loses it without a word (`test_also_if_one_replica_never_had_it`).
Asking every replica, and counting a majority, has not been tried.

**Test.** `test_so_does_a_last_record_that_is_damaged_everywhere` in `tests/store/test_restores.py`, and the next. **Cost:** a second fsync for each record.
