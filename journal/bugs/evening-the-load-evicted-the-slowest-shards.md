# Evening the load evicted the slowest shards

In [a full-size round on five workers](../speed/a-core-for-every-shard.md), the keeper failed seven times in five minutes, and its successor often started on another machine.
The leader then moved shards "for a better machine": seven moves, all of shards 0 and 4. Each move began a shard's recovery again. In minute 15 both reported no progress, while the others stood at 32 to 49%.
Shard 0 was still the least advanced in minute 28, at 54% against 61 to 79%.

In the warm round that followed, two workers failed and came back. That set off 17 more moves in three minutes, four of them of one shard. A successor needed 9 to 38 s to start.

## Cause
`misplaced` in `coordinator/replicas/placement.py` moved a shard that was less than half done to any emptier machine, however little that gained. A keeper counts as two shards, so each of its moves made some machine emptier.
The shard with the least progress went first, since it seemed to have the least to lose. But that is the one that the round waits for. And a shard makes no progress while it recovers, so it was chosen again.

No worker had more busy processes of roles than cores, so these moves can have gained little.

## Fix
Emptiness only chooses a place for a role that has none. A running one moves if it would run faster, or leave the replicas, or a machine that has too many of the round's shards.
Of those that are placed equally badly, the furthest ahead goes first.

One move for each shard and round was the other way. But a worker that returns twice should get its work back from the replicas twice.

## Tests
`test_no_shard_moves_only_for_an_emptier_machine_wherever_the_keepers_go` and the next in `tests/coordinator/test_placement.py`. No full-size round has run since.

## Cost
A worker that joins stays idle until the next round, if every shard has a core.
