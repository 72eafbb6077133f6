# A second restore left removed replicas running

**Found** by an independent test of the fixes to the set of replicas. One backup was restored on three replicas, and later on one. The other two never retired, and took the leadership
when it rebooted, in 6 of 6 runs. In one, the running round and its confirmed results were lost. 478ac3b1 fails there too.

**Cause.** A [generation](../fleet/generations-and-homes.md) knew only the names in its backup. But any backup may be restored at any time, so generations make a tree, and two branches had no order.

**Fix.** Each keeps the names of all its ancestors, and the time at which it was founded. Of two that share a name there, the later ends the earlier (`Descent.is_ended_by`).
The greetings and the check of the control store's record both use that rule. A replica that is founding a generation no longer tells its new name to an older one, which could adopt it.

Adding the replaced disk's names to the backup's would need no clock, but fails on an empty disk. The time is put after that of the backup and of the replaced data,
so only on an empty disk must the clock be right to within the time between two restores.

**Tests.** `test_removed_replicas_retire_whichever_backup_is_restored` and `test_a_removed_replica_does_not_lead_in_the_new_control_store` in `tests/coordinator/test_roster.py`,
and the last in `tests/store/test_restores.py`. **Cost:** some 30 bytes of marks for each restore.
