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
More shards would help, but their slots can coincide at a router, so a burst of 10 allows eight.
