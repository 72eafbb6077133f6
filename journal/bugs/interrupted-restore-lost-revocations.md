# A restore that was cut short lost revocations

**Found** by an independent test of the operator's tools, from reading.

**Cause.** It reads them from the data that it replaces. The second try found that set aside already.

**Fix.** It reads what earlier restores have set aside too.

**Test.** `test_a_restore_that_was_cut_short_loses_no_revocation` in `tests/fleet/test_upkeep.py`. **Cost:** none.
