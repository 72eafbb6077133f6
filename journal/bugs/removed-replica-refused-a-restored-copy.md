# A removed replica refused a fleet that was restored from a copy

**Found** by an independent test of restores. Five replicas became three from a copy of a stopped one's store. A removed machine booted first, and the three exited with status 2, again and again.

**Cause.** Such a copy was marked as restored only once it had been admitted. Until then it was a replica with a wrong file.

**Fix.** A store that is alone in its directory, as the manual asks, is marked before it greets anybody. Marking every store without a list would let a damaged list and a wrong file retire the true fleet.

**Test.** `test_so_do_they_after_a_restore_from_a_copy_of_a_store` in `tests/coordinator/test_roster.py`. **Cost:** none.
