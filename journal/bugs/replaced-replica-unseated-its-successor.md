# A replaced replica kept unseating its successor

**Found** by an independent test of the operator's tools. The old machine booted, and each of the two made the other catch up again every second. One more failure stopped the fleet.

**Cause.** Only a replica without a stored list was checked for a twin. The store and etcd went by the name.

**Fix.** Replicas remember each other's [homes](../fleet/generations-and-homes.md). Every start is checked, and so is every rejoining of etcd. One that was only frozen or cut off stops as soon as it hears.

**Test.** `test_the_old_machine_of_a_replaced_replica_does_not_run_beside_it` in `tests/coordinator/test_roster.py`. **Cost:** one more call before etcd is rejoined.

**The first fix made a new stop,** which a second independent test found. The old machine, restarted for ever by its unit, got in first after a restore, or with an empty disk, and the true replica was then refused as its twin.
A restored replica now takes no home from one that is not, and a machine that has been replaced before gives way to the one that the files list.
