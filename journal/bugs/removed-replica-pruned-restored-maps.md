# A removed replica pruned the restored maps

**Found** by an independent test of the operator's tools. Five replicas were restored on three, and a fourth booted with its old disk. Its marks pruned every map, or sealed the restored round.

**Cause.** A restore kept the fleet's name, a store merged the marks of any caller with that name, and a disk with a stored list started without asking anybody. It also seated itself in etcd.

**Fix.** A restore begins a [new generation](../fleet/generations-and-homes.md), whose stores refuse the old one's marks, and those of any replica beyond their list. The removed replica exits with status 2.

**Tests.** `test_a_disk_from_before_a_restore_prunes_nothing` in `tests/store/test_backups.py`, and `tests/coordinator/test_roster.py`.
**Cost:** a start takes one more round trip, or up to 5 s if most replicas are silent.

**The first fix fell short,** as a second independent test showed. It ignored word of a restore while a replica had a majority of its own, so that a trial restore on one machine would not stop the other two.
But after a restore from three to one, the removed two are such a majority. They joined the new etcd, took the shard, and lost 46 confirmed results. Now one witness is enough, and the replica notes it on its disk.
A seat in etcd needs the word of a replica in that very cluster, and no replica takes a role under a record that says that its generation has ended.
