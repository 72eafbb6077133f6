# A shard's work that did not follow its probes

## Problem

At full size a probe cost 420 to 510 µs in its shard. In a real round of 400,000 prefixes and 600 agents it cost 180 in the first two minutes, at 4,000 a second for each shard, and 430 later, at 700.
So about a sixth of a core went to something else than probes. `py-spy --nonblocking` on those shards named it.

| share of a real shard's samples | cause | now |
|---|---|---|
| `Discovery`, 10 to 15% | each full lane was polled 11 times a second, and all lanes were swept every 3.3 s | a lane is looked at when a reply or the end of a silence can have made room, and else every 2 s. The sweep takes 500 lanes a second |
| the same | each silence made all that waited in its lane queue anew | only those for which it speaks do |
| `Answers.file`, 4 to 5%; 7 to 10% at full size | all unfiled answers were joined and masked every 5 s. numpy does both field by field on records | parts stay apart, and are copied as bytes |
| `LeaseIssuer._review`, 3 to 5% | 600 seats, five times a second | 1,000 seats a second. Beats leave earlier by as much |
| `Tracer.price`, 3 to 4% | on every reply, and 2,000 further routers a second | once in 0.5 s for a router that answers, and 500 |
| `Panel.draw`, 38% of the largest origin's shard | every few prefixes went over some thousand places and routers | shares are kept for 5 s, or for a prefix to every eight places. Vantages are added a tenth at a time |
| `Tree.passing` and `places`, 10% in a round's last third | every interface of every hub was looked up as an ingress | only vantages are. Not measured since |
| the event loop, about 2% | eight idle turns in each tick | only when the shard is busy |

## Gains

Simulated rounds, on Debian's Python 3.11. Old and new ran at once and swapped their two cores every 2 s, since cores of the busy machine differed by 15%. The figures are the shard's own calls, in µs a probe.

| round | old | new | the whole simulation, old and new |
|---|--:|--:|--:|
| `small`, seed 81 | 232 | 175 | 358, 277 |
| `small`, seed 83 | 204 | 157 | 329, 262 |
| 600 agents and 4,000 prefixes, its first 70 s | 226 | 163 | 432, 346 |

"New" has all of the table above but `Panel` and `Tree`, and also fewer calls on a probe's way, cheaper small batches, and huge pages. The probes are the same within 1.5%.
Simulated shards now save every 0.2 s like real ones, and not every 0.1 s, which is a part of that gain. Only these were measured by themselves:

| change | gain by itself |
|---|---|
| `malloc`'s heap on huge pages, which had shown nothing in a small census | 192 to 187 µs with 250 vantages, and 204 to 196 by glibc's own switch |
| a table of 20 hops | 192 to 114 µs; for 2,000 hops, 324 to 357 |
| `Panel`: 6,000 prefixes, three at a time, with 600 vantages and instant replies | 37.2 to 2.9 s for the same probes. A simulated round of two origins and 120 vantages showed nothing, at 215 against 225 µs |
| Debian's Python, which is built with profile feedback, against a plain build of 3.11 | the same probes in 5.9 to 6.3 s against 7.0 to 7.2 |

Real shards, in the phase of trees, still took 340 µs a probe at 2,400 a second, with the first four rows in place. The goal of 130 is missed.

## Why the path is not in columns

After those rows a real shard's profile is flat again: planner 50%, pricing, leasing and filing 30%, messages 12%. So a probe's way that cost nothing would give 1.4 times.

A booking holds 14 to 60 probes, and an Ask one to three results. Making an Arrow table of 18 packed columns takes 114 µs for 20 rows and 357 for 2,000: 6 µs for each column, whatever it holds.
Pricing has some 40 look-ups by address, flow or way, for which numpy has no table. A few hundred such operations for each booking would cost what the loop costs now, which is about 50 µs a probe.
That is an estimate, and nothing was built. Columns would pay with ticks of 0.2 s, which every chain of probes would wait for, or once the planner itself is arrays.

## What failed

| tried | result |
|---|---|
| mypyc on the dispatcher, leases, pricing and tasks: 20 modules, 45 s to build | the same probes at 159 µs against 154, and 196 against 171 on another interpreter. One pair each. The time goes to dictionaries and cache misses, and not to dispatch. It also miscompiled a swap in `Tasks.resolve` |
| on a full core, results reach the planner by rank, so that the largest block waits least | rounds with a capped number of steps a second took 682 s against 632, and 622 against 521. The largest block of the second ended at 450 s against 361. Probably because rank 0 is also that of all proofs and first prefixes |
| on a full core, no further block begins, so that it can go to an idle shard | with one shard of three at a quarter of the speed, 621 s against 531. Blocks are long chains, and a late one ends late |
| early exits in `placing_probe`, `router_of` and `Recurring.suspicion` | 199 µs against 198 |

In the real round the eleven tracing shards were all 72 to 86% busy in mid-round, so handing blocks over does balance them. At the end only the largest origin's shard was busy, and that origin is not divided further.

## Memory

Nothing was gained. A shard of 2M targets starts at 334 MB, of which 120 are the interpreter, 73 the job and 140 arrays over all prefixes. So holding only its own targets would save 0.2 GB of over 3.
Finished blocks do leave: after a round of 400,000 probes, 30 MB remained besides fixed tables. The rest is work in progress and the graph. With 600 vantages and 100 open blocks a shard held 530 to 690 MB of objects,
of which silences and flows that are kept for late replies were 50 to 200. Only fewer open blocks, or trees and a graph in arrays, would bring 16 GB for all shards within reach.
