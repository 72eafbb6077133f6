# CPU for each probe

## Problem

On `meridian` at 2d5d062 a probe cost 350 to 430 µs in the shards and 30 to 50 µs in the keeper. The keeper's one core capped the round at 20,000 to
33,000 probes a second. Once it was full, 15% of its slots reached their shards too late. Each shard grew by 65 MB a minute.

All figures below are from a 32-core virtual machine that other work kept full. Two runs of the same code on different cores differed by up to 20%,
so each pair ran at the same time, and small gains were measured on one core.

## Forecasts in C

`look_ahead` and `bridge` took 31% of a shard on `medium` and 42% on `meridian`. A beam of 16 candidates crosses hubs of a hundred arcs, so pruning or
caching would have changed the answers. The same algorithm in C changes none: a simulated round of 667,667 probes gave the same audit to the last digit.
With 200 agents, a shard's CPU fell from 206 µs a probe to 144, on one core. What is left is about 9 to 11% of a shard, mostly waiting for memory.

C reads the graph's Python objects through their slots, which it finds by name. So `graph.py` stays plain Python and there is no second graph to keep in step.

## The keeper

Every call to a keeper was recorded in a simulated `meridian` round, and replayed. Each row adds to the one above.

| first 645,000 slots | decoding and freeing | booking |
|---|--:|--:|
| before, in µs a slot | 2.4 | 29.1 |
| claims packed into bytes; an index in C before the dictionaries; a full queue is not priced; prefetching as first written | 0.6 | 23.8 |
| the prefetching that GCC had removed | 0.5 | 16.0 to 17.8 |
| an account's fields in the order of their use | 0.5 | 16.8: no gain that showed |

Counting the pools' surprises in C then took a `medium` trace from 18.1 µs to 14.3, with the same slots.
Over 2.7M slots of the `meridian` trace a slot now costs 17 µs to book, and 24 with identities, news and decoding. Half of the booking is for claims in queues.

A claim is priced 3 to 5 times, at 11 to 14 accounts each time, and nearly every one was a cache miss. **GCC drops calls to a function that only prefetches**,
since it has no effect; half of the instructions were missing from the binary until an empty `asm` kept them.

## Missed leases

A slot from a queue waits in the keeper for its shard's next Booking. A full keeper took up to 4,000 claims from each of 15 shards in turn, which is 2 s, and shards allowed
for 1 s at most. Bookings now hold 1,000 claims.

A shard also added its longest lag to its longest gap, and one pause is in both. After a pause of 1 s it asked for slots 2 s ahead. Slots that were booked
so early outlived a merge of their routers in 2 of 300 seeds of the calendar's test. It now measures the one time that matters, from the making of one
answer to the arrival of the next: 0 of 300.

A tick was 200 steps, and with 600 agents some steps take 5 to 15 ms and come in runs: one tick took 0.6 s. A tick now also ends after 20 ms.
A real round of 25,000 prefixes that was confined to 4 busy cores then missed 96 of its first 473,000 leases. It was not run before these changes.

## Memory

Shards run without the collector, on the belief that a planner makes no cycles. It made two: a pair of closures that called each other, and a route that held a
method of its origin. Between them they kept every tree to the end of the round. The simulator collects, and so hid it. A test now looks for trees after a round without the collector.

## One machine

A real `meridian` round at 219103d, on 32 cores that other work shared, read from `/proc`:

| µs a probe | shards | agents | emulator | relays | keeper | all |
|---|--:|--:|--:|--:|--:|--:|
| after 2M probes, at 33,000 a second | 245 | 190 | 52 | 48 | 26 | 565 |
| after 19M, at 23,500 a second | 445 | 200 | 64 | 37 | 27 | 780 |
| after 39M, at 15,000 a second | 740 | 345 | 77 | 66 | 40 | 1,270 |
| MB after 39M, proportional | 24,700 | 5,040 | 640 | 190 | 1,560 | 32,100 |

The keeper's core would stop at 37,000 probes a second, and 15 planning shards at 34,000 in mid-round. The last third is small origins, where a shard's cost is
for each tree and vantage, and few probes go with it. The agents' cost is for each message: with two shards and 6,400 probes a second they still took 5.8 cores.

The keeper's rows are from replaying a simulated `meridian` round's first 1 to 1.7M slots, old and new at the same time. Every replay gave the same slots.
Its claims are priced 4.6 times each, because all routers are new and on an allowance, so it is harder than the middle of a round.
Shards' rows are from the first 400,000 probes of a simulated round with 300 agents, which sent the same number by the same virtual times.

| change | gain by itself |
|---|---|
| identities in a helper process | 12 to 17% of the keeper's samples in the real round. They also keep their quarter of a core when the keeper is full |
| up to two spans and two likely routers inside each account; one search for each booking | 0 to 4% of booking: within the noise |
| slots and answers packed | with the row above, 25.4 to 19.9 µs in one pair. Tuples had been 13% of the real keeper's samples |
| Python's arenas on huge pages | booking 22.8 to 20.4 µs and 23.9 to 20.7; a shard 187 to 142 µs in one pair |
| feeds encoded once for all shards | Advice 1.1 to 0.6 µs a slot |
| whether a router is shared is kept; `Border.guess` stops where spines join; leases are read only when one may be overdue | a shard 153 to 146 µs. They were 6% of the real shards' samples |
| predecessors in a list on each node; trees searched by a node's hash without fetching it; a hub's links searched once for each tree | with 600 agents, the forecasts' C fell from 2.9% of a simulation's samples to 2.3%, and a shard from 179 to 169 µs in one pair |
| 20 shards on 32 cores, not 16 | not measured by itself |

The identifier is a forked copy of the keeper, and not a role with a tenure. If either dies, both are replaced, so no new state of partial failure arises.
The alternative was the shard that resolves aliases. It was already at 62% of a core, and identities would have stood still, with probing going on, whenever it was replaced.

The first test of huge pages, below, was wrong: its two pairs were noise, and its allocator took stacks of frames for arenas.

| also tried | result |
|---|---|
| `malloc`'s heap on huge pages too | 151 against 153 µs in a shard. Not kept |
| prefetching the next 20 tasks' frames and small objects, by `tp_traverse` | switched at random within one run: from 5% slower to 8% faster by phase and depth, and nothing overall. Not kept |
| searching a timeline from its end; prefetching 64 spans, not 16 | no change in the profile |

What is left in the keeper is the first pricing of each claim, where over half of the samples are on prefetch instructions. An agent's Python wakes 13 times a
second and spends 550 µs each time, with cold caches. Fewer wake-ups would need longer holds, and so slots booked further ahead of surprises.

With 5% of a core each, the replicas of a fleet of 600 agents spent 94% of it in TLS handshakes, which timed out and were tried again. Probing had not
resumed after three minutes. Nothing was changed for that.

## Twenty rounds

`python -m bench.leaks --seed 71`, on a busy machine. Memory is resident and summed, so shared pages count several times.

| after round | 1 | 5 | 10 | 15 | 20 |
|---|--:|--:|--:|--:|--:|
| 12 agents, MB | 502 | 505 | 508 | 510 | 511 |
| three replicas with their children, MB | 1,294 | 1,308 | 1,316 | 1,318 | 1,320 |
| three etcd members, MB | 178 | 195 | 202 | 202 | 206 |
| their disks, MB | 384.5 | 384.5 | 384.6 | 384.6 | 384.6 |
| three stores, MB | 37.6 | 35.2 | 36.0 | 34.5 | 35.2 |
| open files | 476 | 494 | 494 | 494 | 494 |

Over the last five rounds each agent grew by 0.06 MB, and each replica by 0.6 MB. Whether that stops was not seen.

## What gave little or nothing

| tried | result |
|---|---|
| huge pages for Python's arenas and `malloc` | the keeper was 8 and 15% slower in two pairs, which is within the noise |
| hop rows packed as they come; fewer calls and look-ups in the desk, dispatcher and gauges | 175 µs a probe to 170, on one core. The rest of a shard's profile is flat: no function has over 3% |
| a queued claim may arrive as soon as its own delay allows, and not when the farthest could | 8 simulated `small` rounds took 107 s on average, against 108. Three of 25,000 prefixes took 172 s against 175, and peaked 8 to 10 replies higher each time. Not kept |
| mypyc | not tried. It checks types at run time, so a wrong annotation on a rare path would end a shard |

Agents were left alone. At `meridian`'s rates `bench.agent` gives 182 µs a probe and 43 MB, and most of it is for each wake-up, so it falls as the rate rises.

## A whole round after these changes

`meridian` seed 8202 at 099cb4a, with 20 shards on 32 cores, of which one to three ran other work. It took 1,863 s, 51 of them to publish.

| seconds | probes a second | bound |
|---|--:|---|
| 0 to 1,050 | 54,000 falling to 30,000 | the machine's CPU, nine tenths busy |
| 1,050 to 1,450 | 18,000 falling to 2,000 | a listed hub of 152 interfaces, at 22 to 35 replies a second |
| 1,450 to 1,810 | 500 | probably [the largest origin's division](../paths/sorting-tests.md#a-large-blocks-division), and then its tails |

Of 45.3M probes, spanning took 14.6M, searches 10.0M and the census 7.8M. CPU seconds: shards 18,634, agents 10,094, emulator 2,547, replicas 2,539, keeper and helper 1,572. The shards' peaks add up to 44.6 GB.
