# A removed replica pruned the restored maps

**Found** by an independent test of the operator's tools. Five replicas were restored on three, and a fourth booted with its old disk. Its marks pruned every map, or sealed the restored round.

**Cause.** A restore kept the fleet's name, a store merged the marks of any caller with that name, and a disk with a stored list started without asking anybody. It also seated itself in etcd.

**Fix.** A restore begins a [new generation](../generations-and-homes.md), whose stores refuse the old one's marks, and those of any replica beyond their list. The removed replica exits with status 2.

**Tests.** `test_a_disk_from_before_a_restore_prunes_nothing` in `tests/store/test_backups.py`, and `tests/coordinator/test_roster.py`.
**Cost:** a start takes one more round trip, or up to 5 s if most replicas are silent.
