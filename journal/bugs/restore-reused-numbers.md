# A restore used events' ids and maps' numbers again

**Found** in the manual's list of limits. A reader that had seen the lost events skipped as many new ones.

**Fix.** The first leader of a restored [generation](../generations-and-homes.md) moves the ids on to 100 times the Unix time. A fixed step would repeat itself when one backup is restored twice.
`restore` also carries over the highest map number of the data that it replaces, so that no agent is needed for it.

**Left.** A round that is unfinished in the backup keeps its number, since its confirmed results are filed under that. On empty disks, only agents know the later numbers.
Snapshots of all disks cannot be told from a restart, unless an agent knows a later edition of the inputs.

A fleet that stood still after its backup, and one that published on, leave the same bytes. So a cure must skip in both, by the clock. That was weighed and not built: a round can end within seconds,
so a week-old backup would skip 100,000 numbers. An agent's word is capped at 10,000, and a clock that is wrong by decades would use up all numbers.
Nor would it keep the promise, since the latest map goes back to the backup's all the same.

**Tests.** The last in `tests/store/test_events.py`, and `test_a_restore_brings_back_no_revoked_token_and_no_maps_number` in `tests/fleet/test_upkeep.py`. **Cost:** ids of twelve digits after a restore.
