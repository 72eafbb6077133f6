# A reload passed over a newcomer's files

**Found** by an independent test of the operator's tools, from reading. A block that was written on a new replica was not applied, and `round reload` succeeded all the same.

**Cause.** Until the leader had restarted with the longer list, it read only the earlier replicas' files. With one machine dead, a growth stays at that step, and `status` shows the newcomers as `up`.

**Fix.** Whatever reads the replicas' files also reads those of the newcomers that have been accepted.

**Test.** `test_a_block_on_a_newcomer_counts_before_the_leader_has_restarted` in `tests/coordinator/test_copies.py`. **Cost:** in a growth, a reload waits for a newcomer that is down as for any replica.
