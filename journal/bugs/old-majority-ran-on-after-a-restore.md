# An old majority ran on after a restore

**Found** in the project's own list of known issues. Three replicas were restored on one. The other two retired only once they heard of it, and until then spent every budget a second time.

**Fix.** The store lists its generation's replicas. `restore` refuses while one that the file leaves out still answers, or lacks [the operator's word](../fleet/the-operators-word.md): `--retired` after `hopfleet retire`, or `--lost`.
A copy that is put in place by hand is refused if it leaves one out. Two more things stand behind a false word. Old replicas that restart wait for all of theirs, and an old leader is held by the first agent that has met the new fleet.

**Not built.** `restore` could retire running replicas over the network. But then a drill with the fleet's credentials would end the real fleet.

**Tests.** `test_a_restore_waits_until_each_replica_that_it_leaves_out_is_gone` in `tests/fleet/test_replica_set.py`. **Cost:** up to 5 s for a restore that leaves out a silent host.
