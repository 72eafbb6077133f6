# One decayed copy of a map held up a replacement

**Found** by an independent test of failing disks. A replaced replica stayed `catching up`, though the third had a sound copy.

**Cause.** Catching up started over at the nearest peer's first error. That peer went by its files' times, which decay leaves alone, and learned nothing before its half-hourly check.

**Fix.** Every peer has its turn before a failure counts, in a backup too. Whoever receives a damaged bundle has its source check it, and so does a source that cannot read it.

**Test.** `test_a_copy_that_decayed_unseen_holds_up_no_replacement` in `tests/store/test_restores.py`. **Cost:** none.
