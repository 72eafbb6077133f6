# A disk snapshot passed for a clean stop

**Found** in the manual, which warned of lost data. One replica on an old snapshot and one that lagged went on without the third, which had the only copy of a write.

**Cause.** A clean stop is recognised by its directory's inode and time of change, and a snapshot of a whole disk keeps both.

**Fix.** A replica announces a new incarnation whenever it catches up. If another knows a later one than its disk does, its clean stop no longer counts.

If the other replica was down all the while, the two disks are bit for bit those of a plain restart. But agents outlive them, and every run of the fleet makes a new edition of the inputs before it probes.
So a leader whose agents know a lost edition compares all replicas' records. While one is away or behind, no shard starts, no map is built and the events are left alone. Then the leader steps down, and the next takes up what has come back.
It asks by way of a third replica if need be: a tester of the fix found that one broken link held it up (`tests/coordinator/test_detours.py`).
With real processes, a map had 4 of 15 confirmed results before, and all of them now. etcd waits for every member anyway, so this needs `control = "embedded"`.

| other way | why not |
|---|---|
| wait for every replica after a clean stop | Tried. A majority is promised to go on, and `test_after_a_clean_stop_a_bare_majority_resumes` fails |
| let only some majorities go on | Any two of them share one disk, which may be the snapshot |
| let agents keep a replica from catching up | There would be no leader to say why, or to take `reload --from` if the third replica is gone for good |

**Left, without a cure.** If no agent that remembers is running when a leader takes office, nothing in reach differs from a plain restart.

**Tests.** `test_nor_is_a_snapshot_of_its_whole_disk` in `tests/store/test_restores.py`, and `test_snapshots_that_pass_for_a_clean_stop_lose_no_result_that_the_third_replica_has` in `tests/fleet/test_remembering_agents.py`.
**Cost:** during that wait, no events can be read.

## Later

No clean stop is believed any more, and the leader's comparison is deleted. Replicas wait for all, or for [the operator's word](../fleet/the-operators-word.md). `test_nor_is_a_snapshot_of_its_whole_disk[False]` was an expected failure, and passes.
