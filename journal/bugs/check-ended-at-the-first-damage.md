# The half-hourly check ended at the first damage

**Found** by an independent test of failing disks. Of three damaged maps on one replica, one was mended in 30 minutes.

**Cause.** The error that reports a damaged bundle or segment left the loop.

**Fix.** Every bundle is checked, and before the segments, whose damage has the whole disk read again anyway.

**Test.** `test_one_check_finds_every_damaged_map` in `tests/store/test_restores.py`. **Cost:** none.
