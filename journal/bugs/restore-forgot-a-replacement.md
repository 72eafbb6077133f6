# A restore forgot a replacement

**Found** by an independent test of the fixes to the set of replicas. After a restore, a replaced machine booted with an empty disk while the true replica was down, and locked that out, in 2 of 2 runs.
478ac3b1 does not do this.

**Cause.** Such a machine differs from a rightful replacement only in that its address has been used before. Those addresses lay beside the store, and a restore dropped them.

**Fix.** The store keeps every address at which each replica has run, so backups have them, and so does the data that a restore replaces. Letting the other replicas' files decide was rejected:
a replacement must run before those are changed, and its old machine would then unseat it.
At first the addresses had no names, so a replica that moved to another's former host passed for a stray.

**Test.** `test_a_replaced_machine_with_an_empty_disk_stays_out_after_a_restore` in `tests/coordinator/test_roster.py`. **Cost:** one call at each start.
