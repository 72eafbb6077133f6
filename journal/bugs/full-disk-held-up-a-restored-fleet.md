# One full disk held up a restored fleet

**Found** by an independent test of restores, from reading, and shown on real stores in virtual time.

**Cause.** If agents know of lost work, the round waits until all replicas have the same records. One with a full disk answers, but cannot catch up, so it counted as absent until room was made.

**Fix.** Such a replica is in no majority. It is awaited only until the others have copied what it holds. One that is not of the fleet's generation still counts as absent.

**Test.** `test_one_that_cannot_catch_up_is_awaited_only_until_it_is_copied` in `tests/store/test_quorum.py`. **Cost:** none.
