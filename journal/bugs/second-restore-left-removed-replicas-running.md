# Open: two ways for an old machine to return after a restore

**Found by** an independent test of the fixes to the set of replicas.

**A second restore.** One backup was restored on three replicas, and later on one. The other two never retired, and took the leadership when it rebooted, in 6 of 6 runs. In one, the running round and its confirmed results were lost. 478ac3b1 fails there too. By reading, `Marks.former` names only the backup's generation, and none that was founded since.

**A forgotten replacement.** A restore drops the replicas' earlier addresses. A replaced machine with an empty disk then locked the true replica out, in 2 of 2 runs. 478ac3b1 does not do this.

**Fix.** None has been tried.

**Tests.** Two expected failures in `tests/coordinator/test_roster.py`.
