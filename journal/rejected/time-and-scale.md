# Rejected ideas: time and scale

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| Prefetching the next tasks' objects | from 5% slower to 8% faster, and nothing overall | [cpu](../speed/cpu.md) |
| mypyc | 159 against 154 µs a probe | [a shard's work](../speed/what-a-shard-waits-on.md) |
| On a full core, results by rank, or no further block | rounds 8 to 19% longer | [a shard's work](../speed/what-a-shard-waits-on.md) |
| uvloop | agents a tenth cheaper and shards a tenth dearer, and its timers fire early | [coordinator](../fleet/coordinator.md) |
| Holding messages for 0.2 s in all large rounds | cheaper agents, but a round trip of 330 ms for 225 | [what the fleet costs](../speed/what-the-fleet-costs.md) |
| A second, columnar path through the shard | not built: five rules would be written twice | [what the fleet costs](../speed/what-the-fleet-costs.md) |
| Checking records in the builder's decoding threads | 11.2 s against 5.8, as they queue for the GIL | [publishing](../speed/publishing.md) |
