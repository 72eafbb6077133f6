# The first full-size round that passed every gate

`hopfleet demo --size meridian --seed 930301 --set refusing_unused=0.5`, cold, at 9281f22b. It ran once, on a new seed, on 20 cores of its own (AMD EPYC), and was not void: the emulator was 442 ms behind at most, where 500 are allowed.
It ended by itself after 76.5 minutes. [The manual](../../docs/performance.md#meridian) has its map's scores. The warm round was not run, since the cores were needed for tests.

Other work filled the machine's 12 other cores, and shared its memory and caches. Shards, agents and replicas were sampled now and then, without being paused.

## Where the time went

| | minutes | how it is counted |
|---|--:|---|
| half, 90% and 98% of its 98.0M probes | 29, 57, 64 | |
| the last probe | 71.6 | |
| the published map | 76.5 | the builder took 268 s |
| the limit of any system | 3.3 | 20,000 prefixes behind one last hop, at 100 replies a second |
| at the default share | 6.7 | the same at 50 |
| for the probes that it sent: hubs | 27.7 | the hottest router's 82,952 replies, at 50 a second |
| for the probes that it sent: cores | 59.4 | 1,187 core-minutes with the emulator, over 20 cores |

Eleven shards stand for the machines. One has finished a phase when it has sent 99% of that phase's probes.

| phase | probes, M | replies of the busiest listed hub | half of the shards, min | 90% | the last | why it was last |
|---|--:|--:|--:|--:|--:|---|
| last hops | 32.1 | 2,016 | 62.1 | 62.5 | 62.5 | all end together, since shards take over each other's blocks |
| spanning | 15.8 | 34,025 | 64.9 | 64.9 | 64.9 | the same |
| membership | 9.3 | 3,355 | 64.9 | 65.2 | 65.2 | the same |
| searches | 8.8 | 2,104 | 64.2 | 64.9 | 64.9 | the same |
| rechecks | 9.1 | 5,613 | 67.6 | 68.3 | 68.6 | the closing checks wait for the traces |
| proofs | 7.1 | 4,124 | 67.9 | 68.3 | 68.6 | the same |
| all else | 15.9 | 3,629 | | | | |
| every target settled | | | 67.2 | 69.3 | 71.6 | one shard traced a few prefixes again, at under 25 probes a second |

| one request | typical | slowest 1% |
|---|--:|--:|
| a shard's booking at the keeper | 10 to 25 ms | 0.1 to 0.2 s |
| saving a result | 0.5 to 1 s | 0.5 to 1 s |
| a link's way to the other shards | 0.75 to 1 s | 1 to 1.5 s |

Per cent of a core, from minute 7, when the recorder began, to minute 65. Sending is the kernel's time. Nothing waited for a disk.

| processes | computing | sending | ready, without a core | core-minutes in all | µs a probe | peak GB |
|---|--:|--:|--:|--:|--:|--:|
| each of 11 shards | 85 | 2 | 14 | 638, with the alias shard | 390 | 35.8 in all |
| 600 agents together | 290 | 103 | 600 | 271 | 166 | 7.4 |
| each of 3 replicas | 26 | 10 | 40 | 77 | 47 | 0.2 |
| the keeper; its helper | 46; 60 | 3; 1 | 26; 16 | 79, with the spare | 48 | 3.9 |
| the builder | | | | 17 | 10 | 10.8 |

## What it shows

**The machines were busy.** For an hour the shards were computing, or ready to. Some 8,000 to 24,000 probes waited for budget at a time, against 145,000 or more at 66c9476b.
Families, which had held the round of 400,000 prefixes, were 4% of the waits. No limit was learned.

What stands in the way, in order:

1. **CPU for each probe.** [The profile is flat](waiting-for-memory.md): a path for probes that cost nothing would leave some 230 µs in the planner. Agents [cost what their wake-ups cost](wake-ups.md).
2. **The number of probes.** [A dark prefix needs 14 of its own](../last-hops/counting-the-census.md). Spanning came late, for thousands of small origins with 600 vantages each, and made three fifths of the hub's load.
3. **The end.** 12 minutes passed between 98% of the probes and the map: 7.5 for [the close](closing-a-round.md), and 4.6 for [publishing](publishing.md).
4. **The hottest router,** which was not listed. With cores to spare, it alone would hold this round for 28 minutes.

The audit took 17 minutes more, on one core. It now takes 235 s on six (one run). By themselves, its old parts took 140 s for targets, 450 s for paths, and over 600 s for links. Three changes, which were not timed apart: witnesses are sought only for doubtful links that could add to recall, 950 of 145,286, where that search had taken over 400 s; measured hops, which had taken 90 s, are looked for under their own prefix first; and from 500,000 prefixes, targets, links and shares of the vantages' paths run in up to eight processes, which ended the paths after about 190 s. Targets and links, one process each, now set the time. The whole score, examples included, was the same to the byte on three small maps (churn, rough and damaged), with and without processes; the full-size map's figures were the same too.
