# A last record that was damaged everywhere passed for a torn write

**Found** by an independent test of failing disks. An event's id was used twice, and a whole map lacked two confirmed results, with nothing in the log.

**Cause.** Nothing recorded how long a log was.

**Fix.** A clean stop records each segment's end. A record that a majority had then, and that nobody has now, is lost like any other.

**Left.** After a crash of all replicas, a bad last record is what a power cut leaves. Taking it for a loss would set a round aside after an ordinary power cut.

**Test.** `test_so_does_a_last_record_that_is_damaged_everywhere` in `tests/store/test_restores.py`. **Cost:** none.
