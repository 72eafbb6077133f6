# What 600 agents cost, and what broke at that size

## Problem

Three attempts at `meridian` were stopped short of CPU. Every agent polled every shard, mostly for
nothing, and each step of a trace waited for a poll period: 0.6 s with 600 agents, also in a tail in
which one probe was out. Unless said otherwise, figures are from one run on a busy 32-core AMD EPYC
virtual machine.

## Wake-ups, not work

A process that sleeps for 10 ms wakes with cold caches. CPU for each turn of such a loop:

| loop | empty | and build a probe (1.3 µs when warm) | and a fenced send |
|---|--:|--:|--:|
| `time.sleep` | 46 µs | 104 µs | 123 µs |
| asyncio | 128 µs | | 189 µs |
| uvloop | 92 µs | | 160 µs |

So only the number of wake-ups matters. `bench/agent.py`, one agent at 100 probes a second:

| | share of a core |
|---|--:|
| polling (5bac735) | 3.6% |
| pushed leases | 3.2%, and 0.1% when idle |
| that on uvloop | 3.0%; not worth a dependency |
| all slots within 20 ms leave together | 1.8% |
| at most three leave together (chosen) | 2.4% |

The wrong guess was that empty polls were most of the cost. At full rate it is the wake-up for each
send. Unlimited gathering was given up because it moves a dense stream's probes by two of a bucket's ten
tokens, and those probes are the likeliest to meet at one router.

## Pushing, with a hold

| option | |
|---|---|
| long polls | five messages for a lone probe, and no poll is waiting for a round trip after each Grant; not built |
| push everything at once | at 30,000 probes a second over 4,800 pairs, nearly two messages a probe: more than polling; not built |
| push, and hold back only to stay within a rate of messages (chosen) | no wait in a tail, and polling's cost at peak |

The hold solves `sum(load / (1 + load * hold)) = allowed` over the agents, so a census from a few
vantages is held less than the same rate from all. At first a lease left early whenever the next tick might be
late. One slow tick then sent every Grant at once, 2,300 a second in place of 1,000, from a shard that was already short of time.

With 300 agents, three replicas and the emulator on two shared cores, `small` ran at up to 2,000 probes a second and
missed 0.4% of its slots. Nothing had to be added for that: sleeping agents get the CPU before a busy shard, which then leases less.

## The collector

Shards collected young objects after every 50,000 net allocations. Old objects die as new ones come, so the
count rose slowly while the young generation grew without bound. In a simulated `meridian` shard, a
collection every 10 s took up to 1.9 s and found nothing. A failed TLS handshake does leave
a cycle of up to 80 KB, so collections now run only in seconds in which connections came in.

## A shard that could not hear the keeper

Two runs on separate machines slowed after three minutes: the hottest routers gave 13 to 25 replies
a second while thousands of probes waited. No simulation showed it, because computing takes no time there.

A busy shard gave the event loop one turn between ticks of 80 ms, and a turn reads 32 KiB from a
connection. An Advice of 1 MB then missed its timeout of 2 s. The shard asked for the same one
again, for good, and kept only its standing sixteenth of each router. Now the loop gets 4 ms after
every tick, and a Report waits until the keeper changes.

## What is left: the planner's own CPU

A `meridian` shard is CPU-bound for most of a round. It manages 5,000 to 9,000 probes a second in the census and
about 3,000 while trees are spanned. The profile is flat: booking 20%, messages 20%, traces
15%, and no function over 8%. Huge pages made random reads of a 1.6 GB Python heap only 7% faster, and were not used.

Sixteen shards reached 13.5M probes in 290 s, where eight took 530 s, and then waited for core routers.
They cost memory, since each holds every vantage's approaches: 2.5 GB a shard after 17 minutes. Equal steps are now
stored once (4.4M had 0.5M values); the saving was not measured. The keeper spent a whole core adding up all
shards' parts for each Report, and now keeps running sums. The default stays at eight for a burst of 10,
because shards' slots can coincide at a router.

`python -m bench.shards`, with budgets lifted and 12 agents, twice on each of two 8-core machines:

| shards | probes a second | a shard's CPU for each |
|--:|--:|--:|
| 1 | 11,700 to 14,300 | 65 to 82 µs |
| 4 | 46,500 to 57,500 | 56 to 69 µs |

Four carry 3.6 to 4.9 times the load of one; their job is also four times as large. This is the census, the cheapest
phase. Sixteen were not run without budgets, so 200,000 a second is not shown. With budgets they peaked at 124,000.

## Reading 69,000 batches

Publishing 33.5M probes took 90 s on 8 cores and 6 GB: 45 s to decode, 26 s to build, 18 s to copy across 60 ms.
Decoding had just been given six threads, on the guess that Arrow and zstd would run outside the GIL. Batches are
too small for that. An eighth of them took 2.0 s with one thread, 1.3 s with two and 5.2 s with six. That led to two,
and a long round saves a third as often.

## Publishing, again

`bench/publishing.py` on 4 busy cores, alternately, against c27b3b9:

| results | before, s | after, s |
|--:|--:|--:|
| 36,000 | 0.25, 0.18, 0.25 | 0.24, 0.21, 0.24 |
| 1.2M | 2.0, 2.7, 2.2 | 1.6, 1.4, 1.2 |
| 50.7M in 72,425 batches | 95, 83, 76 | 52, 41, 43 |

At the largest size building went from 56 to 76 s to 32 to 39 s, and copying from 18 s to 9 to 11 s. The builder's peak
rose from 8.3 to 9.1 GB. On 17M results, the index's files and the rows of the Parquet files that were compared were the same.

| serial stretch | remedy |
|---|---|
| a call to zstd for each table of each batch, and a wait for the GIL after each | the schema has its own frame, so 128 batches' frames are one call |
| joining those runs again on the main thread | only small ones are joined |
| `inet_ntop` for each target, under the GIL | `maps/spelling.py` spells whole columns in numpy |
| making strings that Parquet then hashed back into dictionaries | it is given the dictionaries |
| choosing the results only after the other tables were done | both at once |
| hashing, syncing and sending one file at a time | eight, eight and four |

## Where a shard's time and memory go

py-spy gave a shard's socket writes 17% of its samples, with 200 agents on its four cores. That was
time spent preempted by the agents that it woke: `perf` gave sending 3.5% and the whole kernel 7%. Reading and
decoding Asks is about 8%, and saving 4%. In the simulator py-spy gave one line of `Context.footprint` 15%.
Counting showed half an iteration a probe there, so it was probably one run of the collector.

| tried | result |
|---|---|
| futures without lists, groups without wrappers | a task's step takes 0.64, 0.65, 0.66 µs, from 1.37, 0.87, 0.88; kept, but under 1% of a probe |
| collapsing the heap into huge pages | 198 CPU seconds against 201 for the same simulated stretch, one run; dropped |
| Debian's build of CPython 3.11, against pyenv's without PGO | 239, 235, 226 µs a simulated probe against 259, 262, 190; inconclusive |
| longer holds in a busy shard | not built: it could save under a tenth, and books further ahead of surprises |

A walk over one of four simulated shards' objects (600 agents, 100,000 prefixes) found no large needless thing.
After 346,000 probes it held 392 MB: waiting traces, checks and their closures, then trees' sightings (43 MB) and
approaches (36 MB). The lighter tasks, and one copy of each responder's address, took it from 250 to 226 MB
at the same virtual time, with 151,000 and 147,000 probes sent. That is one run each.

An agent remembered each probe whole for 20 s. Now only an answered one's key stays: at 2,000 probes a second,
53 MB in place of 71, three times each. Its CPU did not change, and is still set by wake-ups.

## Failover

`bench/failover.py` gave a median of 13 s before and after all this. [Later work](../fleet/failover.md) revised what follows.
About 5 s is the tenure's term and the start of a successor. The rest is its ramps, since it knows none of its
predecessor's contexts. At `meridian`, recovery itself took 4 to 11 s more, and 600 handshakes 2 s. These were weighed and not built:

| option | gain | why not |
|---|--:|---|
| a term of 3 s | 1 s | too near the longest lead plus a renewal |
| claim after 2 s of silence, and grant only once the old term is over | up to 2 s | every 2 s stall of a shard or of the control store would cost a takeover |
| start at the predecessor's rates | up to 5 s | the ramps are what keeps surprises within routers' reserves |

## Twenty rounds

One fleet on etcd mapped `small` seed 71 twenty times, keeping three maps. Each round took 53 to 65 s, and none overran.

| after round | 1 | 4 | 10 | 20 |
|---|--:|--:|--:|--:|
| three replicas, MB resident | 200 | 202 | 202 | 203 |
| the largest agent, MB | 46 | 46 | 46 | 46 |
| three etcd members, MB | 164 | 169 | 186 | 200 |
| one member's database, MB | 0.07 | 0.11 | 0.11 | 0.12 |
| one replica's store, MB | 5.6 | 15.6 | 10.5 | 10.6 |

Only etcd's memory was still rising, by about 0.5 MB a member each minute. Whether that levels off was not seen.

## Six shards for `medium`

Four shards are mostly busy on `medium`, so six were timed against four (6488ea9),
alternately, on seed 702 and another 32-core machine. Every run was void for the emulator's lag, or was stopped at 400 s.
Four shards took 253 and 255 s. Six took 266 and 388 s, and the last of those counted 270 overruns, which a
lagging emulator cannot judge. Why that machine lagged is not known. The default stays.

## What `meridian` waits for

With 8 shards on 22 cores, a round was short of CPU throughout, and at 89% after 63 minutes. With 12 the shards were half idle after 20 minutes, and
the core was the limit. Seed 503 was cancelled after 60 minutes, with 131,000 requests at one router and 270,000 probes waiting for it. What
those routers had answered, and what stood in one shard's queues, showed four causes.

| cause | remedy |
|---|---|
| A shard judged heat against its own busiest router. That was often a large last hop, so the core never counted as hot | heat counts all shards |
| A third of the two hottest routers' replies were to walks back across a silent neighbour, which no stop set can hold | the link across it names the hot router |
| Half of the queue was checks of silent hops, each with a chance of 10 to 20% at the router | they are capped, from a chance of 10% |
| Each shard tested every pair of a two-faced router's addresses | one test a router |

Simulated, on 18 networks of 120 agents and 20,000 prefixes with 6 shards:

| | seconds | hottest router | link recall | paths | untrue silences in 10,000 paths |
|---|--:|--:|--:|--:|--:|
| before | 195 | 6,687 | 99.39% | 96.0% | 14 |
| heat over all shards | 193 | 6,452 | 99.48% | 96.6% | 13 |
| across a silence | 193 | 6,401 | 99.41% | 96.1% | 18 |
| both, and checks under the cap of other optional probes | 185 | 5,820 | 99.49% | 96.3% | 19 |

Checks now get 1.4 times that cap. The tests for faces took 900 of the hottest routers' replies on ten networks chosen for them, and now 500.
Asking fewer vantages for their face gave nothing: I had guessed wrongly which of the two was the load.

`status` had hidden some of this. Each shard listed its 20 busiest routers by replies a second, which is a lottery among dozens at their limit, so sums
jumped by half from one reading to the next. Queues now count in the ranking.

Seed 504 then ran with these changes, and was no sooner: cancelled at 71 minutes. Its hottest routers were two-faced, and their queues were the probes
that ask each vantage for its face, 60,000 at one router. With 120 agents those had been too few to show, which is why capping them "gave nothing". With 300,
on four networks with such a hub, the cap took the hottest router from 3,696, 3,858, 5,964 and 8,393 replies to 3,865, 3,868, 4,101 and 5,846.
What remains there is spread thinly: a quarter to a half is single probes, and a fifth or more is traces whose first probe lands in the core.

## The first round to finish

Seed 505 ran with the cap on faces, and was stopped at 75 minutes with 152,000 requests at its hottest router. Its queues showed a circle. The searches for pairs among a hub's
faces, over 2,000 in each shard that we looked at, stood ahead of the flows that trees wait for. Searches are cut short only once the trees are grown, so they held up their own end. They now go after
those flows. Behind them stood over 100,000 spot checks, which are now dropped from long queues when searching ends.

Seed 506 then finished in 75 minutes, with 99.51% of the links and 97.3% of the paths. It is another network, and one run, so what each change gave is not known.
The hottest routers give about 30 replies a second, since the chance of an overrun is shared among 2 million targets. An hour needs a fifth less load there, or that much more rate.

## Publishing, with links and branches judged by the builder

`bench/publishing.py --prefixes 500000` (8.5M results, a quarter of `meridian`) took 13.6 s on 4 threads of
a crowded machine: 10.6 s to build and 2.6 s to copy. Sorting results into parts and numbering addresses
in slices took those two steps from 2.1 s to 1.5 s, one run each. What remains on one thread is decoding the
batches, judging links, joining spines and learning branches. Scaled up that is about 55 s, against an
aim of 30 s. Building parts while the round runs has not been tried.
