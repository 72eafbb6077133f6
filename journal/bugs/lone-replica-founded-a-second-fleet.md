# A lone replica founded a second fleet

**Found** when [the list of replicas](../fleet/the-set-of-replicas.md) was first stored. An empty replica whose file lists only itself, started while the others were down, ran beside them for good.

**Fix.** It stops with status 2 once a majority of a list that includes it calls. One caller is not enough, or a stray machine could stop a true fleet of one.

**Left.** Until then it runs. Its disk, its file and all that it hears are those of a new fleet of one, which must start.
Agents and credentials add no evidence: they are the same when an operator gives up a fleet of three, and starts a fleet of one on its first machine.
Only a command that founds a fleet could tell the two apart, and then no deployment that follows the manual of 0.4.0 would start.

**Tests.** The last two in `tests/coordinator/test_roster.py`. **Cost:** none.

## Later

Founding now needs [the operator's word](../fleet/the-operators-word.md), both to be admitted and to name a store. Tests: `test_nor_does_it_run_while_they_are_down`, which was an expected failure, and `test_empty_disks_found_no_fleet_by_themselves`.
