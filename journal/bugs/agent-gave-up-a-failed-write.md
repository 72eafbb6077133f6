# An agent did not write its blocklist again

**Found** by an independent test of the operator's tools, from reading.

**Cause.** After a failed write, as on a full disk, it waited for the next change.

**Fix.** It tries again every minute.

**Test.** `test_a_write_that_failed_is_tried_again` in `tests/agent/test_guard.py`. **Cost:** none.
