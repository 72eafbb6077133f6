# Rejected ideas: time and scale

Each was judged on the code of its day.

| idea | why not | entry |
|---|---|---|
| Prefetching the next tasks' objects | from 5% slower to 8% faster, and nothing overall | [cpu](../cpu.md) |
| `malloc`'s heap on huge pages | 151 against 153 µs a probe | [cpu](../cpu.md) |
| mypyc | not tried: a wrong annotation on a rare path would end a shard | [cpu](../cpu.md) |
| uvloop | agents a tenth cheaper and shards a tenth dearer, and its timers fire early | [coordinator](../coordinator.md) |
| Holding messages for 0.2 s in all large rounds | cheaper agents, but a round trip of 330 ms for 225 | [what the fleet costs](../what-the-fleet-costs.md) |
| A second, columnar path through the shard | not built: five rules would be written twice | [what the fleet costs](../what-the-fleet-costs.md) |
| Checking records in the builder's decoding threads | 11.2 s against 5.8, as they queue for the GIL | [publishing](../publishing.md) |
