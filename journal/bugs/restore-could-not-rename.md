# Replicas that a restore had renamed did not start

**Found** by an independent test of the operator's tools.

**Cause.** `restore` set aside only the new name's directories, and a replica refuses a `data` that holds another list.

**Fix.** It sets aside those of every replica that the file does not list, or that has another list, and refuses while one of them runs. Their revocations are kept.

**Test.** `test_a_restore_renames_a_replica_on_its_own_machine` in `tests/fleet/test_upkeep.py`. **Cost:** none.
