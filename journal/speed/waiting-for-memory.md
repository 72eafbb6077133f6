# A full-size shard, profiled in mid-round

## Problem

A `meridian` round at 9281f22b on 20 cores was bound by its 11 tracing shards for an hour. Its 98M probes cost 390 µs each in shards, which held 36 GB. The targets are 130 µs and 16 GB.
The guess was that some cost grows with what waits or what is held. **It was wrong**, but for one copy in each repair. Both targets are still missed, by far.

`py-spy --nonblocking` sampled seven shards for 40 s each. Per cent of the samples, by the innermost frame:

| minute | what the round did | µs a probe | pricing | `shard/` | trees' steps and model | walks | forecasts | membership | the top function |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 13 to 15 | large origins | 400 | 19 | 12 | 23 | 9 | 2 | 5 | `Tree.reference_path`, 2.0 |
| 21 | the census of middling ones | 370 | 21 | 12 | 9 | 5 | 1 | 11 | `Tasks.run`, 2.3 |
| 43 | small origins | 420 | 16 | 10 | 23 | 14 | 9 | 2 | `bridge`, 3.9 |
| 55 | the smallest | 500 | 14 | 10 | 26 | 13 | 11 | 2 | `bridge`, 5.8 |

Sockets, TLS and frames took about 8%. The keeper, at 0.56 cores, spent 58% in the calendar's C.

## The roofline

A probe of a small simulated round makes about 200 Python calls outside the lab and the agents. At an assumed 0.25 µs each, warm caches would give 50 µs. The rest seems to be waiting for memory:
the 32 cores share 32 MB of cache, and single lines with one look-up take 1 to 3 µs a probe. The machine has no counters that could show it.

| stage | µs a probe, from the samples | as arrays, estimated |
|---|--:|--:|
| the planner | 200 | 5 to 14, in the prototypes |
| pricing and booking | 70 | 5 to 10, for some 40 look-ups |
| leases and results | 45 | 2 |
| tasks, waves and rows | 30 | 1 |
| messages, of about two probes each | 30 | 30, unless they are held longer |

So even a path in columns that cost nothing would leave 230 µs. Only a planner in arrays reaches 130, and none was built.
Small batches are not the cause: claims, leases and results cost 26, 13 and 41 µs in real shards, and 25, 10 and 33 in a simulated one with five times the probes in a tick.

## Changes

Simulated rounds of `medium` with `agents=300 prefixes=600 routers=2000 origins=10 transits=30 core_routers=24`, about 690,000 probes each. Old and new ran at once and swapped their two cores five times a second.
"Old" is 9281f22b, and "new" has only the changes below. The shard's figure leaves out receiving results. None has run on real processes at size.

| seed | the shard's µs a probe: old, new | the whole simulation's | probes |
|---|--:|--:|--:|
| 31 | 165, 154 | 382, 357 | 695,702 and 691,267 |
| 32 | 172, 163 | 384, 364 | 700,792 and 701,606 |
| 33 | 173, 163 | 403, 376 | the same |

The probes differ where a round [followed addresses in memory](../bugs/one-seed-gave-different-rounds.md), and perhaps where a tree has a cycle, since `Tree.passing` then depends on what was asked first.

| change | gain by itself |
|---|---|
| one list of free blocks for each size, in `_heap.c` | 4% over 1.3M probes with 600 agents, in one pair, and the same memory |
| a tree keeps who passes its routers; a panel's prices in columns; fewer passes for reply sources and borders | **none showed**: 163 against 164 µs, and 177 against 178. These functions were about 9% of the real shards' samples. Whether they gain there is not measured |
| packed keys and links; no passes over trees without an own network; fewer calls for a reply | 1% together |

The kept passers first gave `Tree` a thirtieth attribute, from which on Python 3.11 gives each instance a dictionary. Mending that showed no gain either. `Dispatcher`, `LeaseIssuer` and `Tracer` are past it too.

| also tried | result |
|---|---|
| conda-forge's Python 3.14 against Debian's 3.11, each with the allocator that it then had | 139 against 132 µs, over 118,000 probes. The new allocator is 4 of those 5 points, so 3.14 gains nothing |
| profiles of two sets of tests, to shorten CI | as flat: no function has 4% |

Not tried: the forecasts' scratch tables never shrink after one large question, and their work grows with a hub's arcs. `bridge` rose from about 55 to 90 µs for each spanning probe during the round.

## Memory

A shard grew by 0.6 KB for each row that others had shared, from 1.6 GB in minute 7 to 2.5 in minute 27, and ended at 3.1. Replaying the shared rows of a round with 3,000 routers showed why:

| every shard's copy | before | now | at 80,000 routers, estimated |
|---|--:|--:|--:|
| a link, in the graph and the proofs | 1.8 KB | 1.4 KB | 760 to 590 MB |
| a search's key | 76 bytes | 8, and 2.7 MB in all | 210 to 25 MB |

Addresses from the keeper are now one object each, a router has one list of its predecessors and no set, and trees share their vantages' places. A repair had copied all keys, and now shares their buckets.
That is an estimated 0.35 GB of 3.1. Another 0.3 is the job and arrays over all prefixes, and about 1 is work in progress. Shards still hold all targets, and each its own graph.
