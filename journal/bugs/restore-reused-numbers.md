# A restore used events' ids and maps' numbers again

**Found** in the manual's list of limits. A reader that had seen the lost events skipped as many new ones.

**Fix.** The first leader of a restored [generation](../fleet/generations-and-homes.md) moves the ids on to 100 times the Unix time. A fixed step would repeat itself when one backup is restored twice.
`restore` also carries over the highest map number of the data that it replaces, so that no agent is needed for it.
On empty disks, no round starts until running agents have had 7 s to tell theirs.

**Left.** A round that is unfinished in the backup keeps its number, since its confirmed results are filed under that. On empty disks, only agents know the later numbers.
Snapshots of all disks cannot be told from a restart, unless an agent knows better. So agents remember the last event's id too, about a second after it is saved.
Without such an agent no cure is possible. Stop a fleet after event 7 and start it again; or take snapshots at that stop, run on to event 9, and put them back. Every byte in reach is the same.
The manual promises ids of 1, 2, …, so the next must be 8 in the first case, and must not be in the second. Skipping at every restart of all replicas would break that promise in the common case, for every reader that takes a gap for missed events.

Renumbering the backup's round is ruled out by the first promise: receipts name their round, and a saved result is in that round's map. Three fault tests fetch the restored round by its number after the lost fleet had published it,
such as `test_a_round_in_the_backup_keeps_its_saved_results_and_the_next_skips_the_lost_maps`. One of the two promises must yield there, and the map's `id` tells the two maps apart.

A fleet that stood still after its backup, and one that published on, leave the same bytes. So a cure must skip in both, by the clock. That was weighed and not built: a round can end within seconds,
so a week-old backup would skip 100,000 numbers. An agent's word is capped at 10,000, and a clock that is wrong by decades would use up all numbers.
Nor would it keep the promise, since the latest map goes back to the backup's all the same.

**Tests.** The last in `tests/store/test_events.py`, and `test_a_restore_brings_back_no_revoked_token_and_no_maps_number` in `tests/fleet/test_upkeep.py`. **Cost:** ids of twelve digits after a restore. Each agent rewrites its file after new events, at most once a second.

## Later

Rounds that begin after [the operator's word](../fleet/the-operators-word.md) are numbered by the clock, and agents no longer keep numbers. Ids also jump for copied files. Tests: `test_a_restore_uses_no_lost_id_or_number_again[wiped]`, which used to expect map 2 again, and `test_nor_after_snapshots`.
