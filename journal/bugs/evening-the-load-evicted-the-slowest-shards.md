# Evening the load evicted the slowest shards

Open. In [a full-size round on five workers](../speed/a-core-for-every-shard.md), the keeper failed seven times in five minutes, and its successor often started on another machine.
The leader then moved shards "for a better machine": seven moves, all of shards 0 and 4. Each move began a shard's recovery again. In minute 15 both reported no progress, while the others stood at 32 to 49%.
Shard 0 was still the least advanced in minute 28, at 54% against 61 to 79%.

In the warm round that followed, two workers failed and came back. That set off 17 more moves in three minutes, four of them of one shard. A successor needed 9 to 38 s to start.

## Cause
`misplaced` in `coordinator/replicas/placement.py` moves a shard that is less than half done to any emptier machine, however little that gains. A keeper counts as two shards, so each of its moves makes some machine emptier.
The shard with the least progress goes first, since it seems to have the least to lose. But that is the one that the round waits for. And a shard that has just moved reports no progress while it recovers, so it is chosen again.

No worker had more busy processes of roles than cores, so these moves can have gained little.

## What would mend it
Once a shard has begun to probe, move it only if it would run faster. That has not been tried.
