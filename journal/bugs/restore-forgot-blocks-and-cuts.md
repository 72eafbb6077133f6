# A restore forgot blocks and budget cuts that no file had

**Found** in the project's own list of known issues. A block held only at agents that had heard of it, and a cut was lost outright.

**Cause.** [Agents](../fleet/agents-keep-the-blocklist.md) kept no budgets, and the fleet could not act on one agent's word, since that agent might have been taken over.

**Fix.** The replicas sign both, with a key that is in no backup.

- An agent hands a forgotten blocklist back to every replica. Their relays announce it, and an agent that lacks it uses no lease until it has fetched it.
- Each edition of the inputs carries the rate, burst, share and switches, and the inventory's digest. If an agent shows a forgotten edition, all probing stops until the files are as strict, or a `reload --from`.
  So the files are now also judged again when the first agent comes late.

Stopping the fleet for a forgotten block too would have been shorter. But agents can enforce a block, so the round need not wait for the operator. Agents keep no inventory, which has 80,000 routers.

A tester of the fix found two gaps, both closed: a backup without inputs dropped the cut, and an agent that was upgraded before the replicas never fetched its list's signature.

Four more were found by reading it.

| gap | fix |
|---|---|
| The files were judged 1 s after the leader took office, though a running agent may take 5 s to find it | A restored fleet loads nothing during the 7 s for which tokens wait |
| If the running round's job was lost too, the cut was compared with nothing, and dropped | The comparison waits until that round has been set aside |
| After two restores, a cut was passed over for a later edition that had never known it | An edition replaces only those of its own generation. Each generation's last has its turn |
| A replica kept the lists that were handed back only in memory | It keeps them in `DATA/NAME/forgotten`, until the blocklist changes. Keeping them longer would bring back blocks that were lifted meanwhile |

**Left, without a cure.** Until one agent that heard of it is in touch, [every byte in reach](agents-remember.md#what-is-left-has-no-cure) is as in a fleet that never had the block.
Waiting for every agent would let one dead machine stop the fleet.

**Tests.** `tests/agent/test_guard.py`, `tests/coordinator/test_lost_cuts.py`, and `test_a_forgotten_block_and_cut_hold_at_agents_that_never_heard_of_them` in `tests/fleet/test_remembering_agents.py`.
**Cost:** an agent's file holds the blocklist twice. A restored fleet whose inventory is not the last that was in force waits for one command. Every restored fleet probes 6 s later.

## Later

The signing and handing back are deleted. A restored fleet waits for [the operator's word](../fleet/the-operators-word.md), for revocations too. Tests: `tests/coordinator/test_holds.py`, and `test_a_block_and_a_cut_that_nobody_remembers_wait_for_the_operator`.
