# A last record that was damaged everywhere passed for a torn write

**Found** by an independent test of failing disks. An event's id was used twice, and a whole map lacked two confirmed results, with nothing in the log.

**Cause.** Nothing recorded how long a log was.

**Fix.** A replica syncs a segment's new end to a file of its own, after the record and before it confirms that. A record that a majority has noted, and that nobody has now, is lost like any other.
If only some of the replicas that a reader hears have noted it, the reader asks the others.

| tried before | why it failed |
|---|---|
| only a clean stop records the ends | It left out crashes |
| a mark behind the record | It would share its sector, and go with it |
| every replica that the reader hears must have noted it | A tester of the fix found that one which never had the record vetoed the verdict: 220 receipts, 215 rows. A segment that had lost all its records was not looked at either |

One replica's note is not enough: its record may never have been confirmed, and the whole round would be set aside for it.

**Tests.** `test_so_does_a_last_record_that_is_damaged_everywhere` in `tests/store/test_restores.py`, and the next three.
**Cost:** a second fsync for each record. On ext4 on a busy virtual disk, in three alternating runs of 500 records of 32 KB, the median append took 4.0 to 5.3 ms against 3.2 ms at 478ac3b1,
and the slowest in 100 took 14 to 15 ms against 9 to 10. A shard saves at most five times a second. While the replicas in reach are split on such a record, its log waits for another.
