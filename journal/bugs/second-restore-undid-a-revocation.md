# A second restore undid a revocation

**Found** by an independent test of restores. A revoked agent saved results again, in 2 of 2 runs, though the replaced data and a running agent both had the revocation.

**Cause.** Changes to one name were counted, and the higher count won. After a restore onto empty disks the count began again, so a later backup's old grant beat the new revocation.

**Fix.** The count jumps to the Unix time in ms, if that is higher. Within one history it still rises whatever the clocks do. Between two, only the clocks know the order.
A tester of the fix found that a repeated revocation kept its old count. It is now saved anew.

**Test.** `test_a_revocation_outranks_an_earlier_grant_that_a_restore_had_lost` in `tests/coordinator/test_revocations.py`. **Cost:** none.
