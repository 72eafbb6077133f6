# The fleet on separate machines

## Problem

On one machine every process shares a clock, a kernel and a disk, and no packet is ever delayed or
cut off. Unsynced writes survive a kill. So the fault tests there cannot show that the promises hold
through a partition or a power cut, nor that [the operating guide](../../docs/tasks/deploy.md) works.

## Method

The machines were AMD EPYC virtual machines with 4 GiB a core. Their traffic ran through software
tunnels on their own cores, and their speeds can differ by a factor of 2, so times are rough. Each
configuration ran once. A model that had written none of the code ran and checked them.

The fleet was set up as the guide says: one `fleet.toml`, each machine with only its own credentials,
`hopfleet coordinator`, `hopfleet agent --receipts` and `hopfleet emulate --config`. The processes were
started directly, so the systemd units were not tested. Every machine generated the network from the seed.

An observer kept two readers on each replica's API, downloaded every map, and took the routers'
counters. Most partitions left its links alone, so it went on asking the replicas that were cut off. It ran the
five checkers of `lab/faults` and the audit. Receipts and counters ran on from round to round, so the
receipts were checked against all rounds' maps together. The scripts were specific to these machines, and
are not in the repository.

## The batch at 686c17c

**All five promises held in 12 rounds under 154 faults, and every map passed every gate.** No round was void: the emulator was at most 184 ms behind.

This batch had [a checker of its own](independent-check.md#the-batch-at-686c17c) in place of those of `lab/faults`, and counters for each round. It caught all 58
falsified records. Five replicas on etcd stood at three sites, 30 to 60 ms apart, and 40 agents ran on three machines 30 to 60 ms from them. Two emulator hosts and the
observer, with three readers on each replica, were never faulted. All eleven machines had two cores. There were 4 shards, and the network was `medium` with
`prefixes=25000 routers=2500 agents=40 origins=300 transits=40 core_routers=30 exchanges=4`: seed 11001 with the inventory, and 11002 without.

| fault, about one every 16 s, lasting 3 to 10 s | count |
|---|--:|
| one-way partition, among replicas or between them and agents | 27 |
| partition of replicas, some with agents, some leaving no majority | 25 |
| pause of one or two replicas, or of a third of the agents | 23 |
| power cut of one or two replicas, or of a third of the agents | 22 |
| power cut of a replica that came back with an empty disk | 10 |
| a replica's or agents' clock stepped by an hour, and back | 16 |
| one or two replicas' disks capped at 20 operations a second | 13 |
| a replica's machine replaced by an empty one after about a minute, once the leader's | 2 |
| the leader killed or paused between the seal and the map, up to five times in a round | 16 |
| in all, each during probing or publishing; four more began between rounds | 154 |

| seed | round | faults | time, s | probes | peak | link recall | path accuracy |
|---|--:|--:|--:|--:|--:|--:|--:|
| 11001 | 1 | 11 | 165 | 602,226 | 63% | 99.48% | 93.7% |
| | 2 | 12 | 165 | 433,407 | 71% | 99.55% | 95.9% |
| | 3 | 14 | 201 | 458,116 | 65% | 99.52% | 96.0% |
| | 4 | 9 | 228 | 519,520 | 71% | 99.82% | 96.0% |
| | 5 | 17 | 257 | 485,193 | 60% | 99.57% | 95.6% |
| | 6 | 9 | 214 | 512,382 | 69% | 99.61% | 96.5% |
| 11002 | 1 | 11 | 179 | 595,739 | 56% | 99.45% | 96.8% |
| | 2 | 11 | 158 | 491,025 | 60% | 99.50% | 96.6% |
| | 3 | 11 | 163 | 488,897 | 65% | 99.66% | 96.9% |
| | 4 | 19 | 255 | 493,099 | 63% | 99.72% | 97.1% |
| | 5 | 15 | 182 | 464,352 | 68% | 99.56% | 97.0% |
| | 6 | 15 | 236 | 533,592 | 56% | 99.89% | 97.4% |

Each of 5,546,357 receipts is a row of its round's map. No router dropped any of 4,448,790 requests. All 300,000 targets were traced, with at most one wrong last hop
in a map, and there was no false link or false silent hop. Readers got 43,955 manifests and 7,315 files, none older or mixed, and 823 refusals with a 503. At the end
all five replicas served the same bytes for every map. No replica stopped without being struck.

In round 4 of 11002, kills of the leader overlapped a power cut and partitions, so that a majority was out at once. The etcd members compared their logs and went on, and the map
came 49 s after the first of those kills.

Not covered: a network that changes between rounds, tight budgets, old copies of disks, full disks, clock drift, packet loss, delay between an agent and its
gateway, and `small`, on which the runs below missed gates.

## Faults on ten machines

Five replicas on etcd stood at three sites, 30 to 60 ms apart. Twelve agents ran on three machines, one of
them 200 ms from every replica. Two emulator hosts were never faulted. The network was `small`, seed 41,
with 3 shards. The code was 81cbc5d for the first ten faults, and cc8d9dd after.

**The first ten faults stopped the fleet.** With five or more replicas, an etcd member holds a tenure
while it rejoins. Every replica and worker read that tenure's empty payload as a seat, and crashed.
After one power cut the rejoin was over in time, and the supervisors hid the crashes by restarting.
After a cut of two replicas it lasted longer, and three supervisors gave up. Three replicas take no such
tenure, and the five-replica runs on one machine had passed. cc8d9dd fixed it. All processes were
restarted on that commit, and the interrupted round went on from what it had saved.

| fault, lasting 3 to 9 s unless it is final | count |
|---|--:|
| one-way partition, among replicas or toward agents | 13 |
| partition of one or two replicas, some with agents | 7 |
| power cut of one or two replicas, or of four agents | 10 |
| pause of a replica, or of 8 or 12 agents | 9 |
| clock stepped by an hour, and back | 10 |
| a replica's disk capped at 20 operations a second | 5 |
| the leader's machine replaced by an empty one | 1 |
| the leader killed as it published, three leaders in a row | 3 |
| in all, each during probing or publishing | 58 |

All five promises were kept, on 469,329 receipts, 463 routers, 6 times 3,000 targets and 28,349
readings. No router was overrun. Replicas refused 113 requests with a 503.

| round | faults | time, s | probes | link recall | path accuracy | gates |
|--:|--:|--:|--:|--:|--:|---|
| 1 | 22, and the stop | 327 | 111,269 | 98.17% | 95.9% | **recall failed** |
| 2 | 16 | 156 | 97,433 | 98.78% | 89.8% | **both failed** |
| 3 | 16 | 176 | 85,617 | 99.54% | 95.6% | passed |
| 4 | 0 | 118 | 82,352 | 99.39% | 94.5% | passed |
| 5 | 4 | 136 | 77,414 | 99.69% | 96.9% | passed |
| 6 | 0 | 118 | 76,306 | 99.39% | 96.3% | passed |

Every last hop was right, and there was no false link or false silent hop. Of the 40 links that the
first two rounds missed, 23 were the way back in a loop or the reverse of a found link. Round 1 also spent its last 100 s at
about 10 probes a second, on serial searches that each takeover disturbed.

**The same again on 710e43c,** with the same network and the 44 faults that had been drawn at random.
No process crashed. All five promises were kept, on 346,061 receipts and 14,258 readings.

| round | faults | time, s | probes | link recall | path accuracy | gates |
|--:|--:|--:|--:|--:|--:|---|
| 1 | 13 | 135 | 104,215 | 99.01% | 95.7% | passed, with one wrong last hop |
| 2 | 14 | 141 | 105,030 | 98.32% | 91.0% | **recall failed** |
| 3 | 12 | 112 | 100,276 | 98.17% | 93.0% | **recall and false silent hops failed** |
| 4 | 5 | 99 | 78,124 | 99.01% | 93.5% | passed |

The three false silent hops were in sampled paths from one vantage, which had been inferred along a
wrong route. So over both runs, four of the six rounds with a fault every 10 s failed a gate. The likely
cause, not confirmed, is that a successor does not take up the searches that its predecessor had pending.

**The guide's procedures,** on 7091ff8. No probe arrived between 4 and 12 s after a pause. Reload and resume worked.
A backup taken in mid-round was restored onto all five replicas, and that round was published.

## Wide

88 one-core machines each ran one agent and one emulator host, 40 ms from three replicas on etcd. The
code was cc8d9dd, with 4 shards. The network was `medium`, seed 42, with `agents=88 prefixes=10000
routers=3000 origins=400 transits=50`. There were no faults.

| | |
|---|--:|
| round time | 242 s |
| probes | 608,517 |
| receipts, all in the map | 570,915 |
| overruns; highest peak | 0; 51% of a rate |
| last hops, link recall, path accuracy | 99.99%, 99.15%, 96.2% |
| false links, false silent hops | 0, 0 |
| the emulator's greatest lag | 49 ms |

Every promise and gate held. The last 70 s sent under 1% of the probes.

The aim was 600 machines. Only 88 of the first 100 could be started, so more were not asked for.

## 600 agents

Five replicas on etcd and ten machines with 60 agents and one emulator host each, all of four cores.
Replicas were 30 to 60 ms apart. Eight of the ten were up to 60 ms from them, and two were 200 ms away.
There were 5 shards, and the seed was 43. In mid-round the leader lost power and 30 agents were killed. All
came back after 60 s.

| `agents=600 prefixes=20000` | `medium`, on 710e43c | `small`, on 7091ff8 |
|---|--:|--:|
| round time | **cancelled** after 491 s, at 43% | 489 s |
| probes | 2,203,127 | 475,415 |
| probes a second before the fault; at most | 5,200; 7,500 | 2,300; 3,700 |
| receipts, all in the map | 2,099,573 | 462,255 |
| overruns | **1** | 0 |
| last hops, link recall, path accuracy | not audited | 100%, 99.21%, 96.3% |
| false links, false silent hops | not audited | 0, 0 |
| the emulator's greatest lag | 57 ms | 37 ms |

The smaller network kept every promise and passed every gate. It was chosen to fit the time left, and says
nothing about whether the larger one's overrun is fixed.

**The larger one broke the promise that budgets hold.** A core router with 58 interfaces, not in the
inventory and answering for 300 s, dropped 2 replies within 5 ms. Its peak was 54 a second, so this was a burst. It came four
minutes after the fault, and two minutes later the router was one identity. The cause was not found. The
checker for overload counts the same overrun. The other three promises were kept.

**Distance costs budget.** An agent may send early by as much as its round trip, and a shard paces every
router for its furthest agent. At 200 ms that leaves 26 slots a second of 50. In the larger run that
router gave 16 replies a second while 7,271 probes waited for it. The smaller run needed 489 s for 3,502
requests at its hottest router, so there it was round trips, not budgets, that set the time. Agents have since come to
[aim at the middle](../fleet/agent-timing.md) of their doubt, and the pace no longer depends on it.

`hopfleet status` twice showed a router at 165 or 297 replies a second, which the counters rule
out. It probably counts the replies of an identity that has just been merged as new.

## `meridian`

**No round of the first planner finished here;** [later ones did](#meridian-with-the-calendar). Each run was stopped to fix what it had shown, and the last for want of time. The causes are in
[their own record](../speed/scale.md). The seed was 61. Replicas on etcd had 4 or 8 cores and stood up to 60 ms apart. Four 8-core
machines each ran 150 agents and three emulator hosts, one of them up to 200 ms from the replicas. In each run
below a replica with two shards lost power and 30 agents were killed, all for 60 s. In the first two it was the leader.

| code | 306d2de | 743581d, with 91fe718's fix | addba91 |
|---|--:|--:|--:|
| replicas, shards | 5, 8 | 5, 8 | 7, 16 |
| stopped after | 548 s | 553 s | 1,030 s |
| probes | 12.8M | 13.9M | 33.6M |
| probes a second at most; at the end | 44,000; 17,000 | 54,000; 16,000 | 124,000; 25,000 |
| progress, by the fleet's estimate | 0.29 | 0.29 | 0.45 |
| requests at the hottest router | 11,829 | 18,238 | 38,577 |
| routers overrun | **1** | 0, void | 0, void |
| the emulator's greatest lag | 0.24 s | 0.80 s | 1.14 s |
| receipts, all in the cancelled round's map | 12.1M | not checked | 25.1M, of 450 agents |
| from the seal to the map | 39 s | | 90 s |

The overrun was one reply, at 38 s and before the fault. A shorter run on 8537740 overran another router by five. Both came before
743581d slowed the ramps for late replies. The later runs are void because the emulator fell behind on machines
that it shared with the agents, so they do not show that this is cured.

The last map was whole in all 197,894 readings and accounted for every target. The distant machine had not
finished checking its receipts after six minutes. Unfinished as it was, that map had 99.69% of last hops, 89.4% of
links, 34% of paths and no false link.

In that run 99.4% of results were saved within 1 s of reaching their shard. Agents used about 2% of a core each.
Sampled agents held at most 55 MB, but one reached 77 MB at that run's peak.

## A void run

`medium` with 60 agents on five machines, four of which had one core for 12 agents and an emulator
host, reached 14,000 probes a second. Those cores were saturated, and one host fell 13 s behind. The counters showed 146
overruns and marked themselves void: past 2 s of lag a bucket no longer has the history to judge a late
request. The run was abandoned. It proves nothing about budgets either way.

## `meridian`, with the calendar

Five 8-core replicas on etcd stood at three sites, 30 to 60 ms apart, and ran 16 shards. Twenty 2-core machines, 30 to 60 ms from them, each ran 30 agents. The routers were spread over 8 further
machines, or 12 in the run with faults, with no delay to the agents. Each column is one cold round. The last two ran at the same time on the same network, on different machines.

|  | first | second | third, with faults | its twin, without |
|---|--:|--:|--:|--:|
| code; seed | 2d5d062; 8101 | e7f39ba; 8104 | 8b0a37e; 8105 | 8b0a37e; 8105 |
| until the seal; then until the map | 3,138 s; 122 s | 2,254 s; 78 s | 1,836 s; 96 s | 1,809 s; 77 s |
| probes | 51.4M | 42.5M | 47.9M | 45.7M |
| requests at the hottest router | 60,468 | 62,203 | 48,747 | 43,571 |
| overruns; highest peak | **1**; 85% | 0; 91% | **1**; 104% | 0; 92% |
| wrong last hops, of 2 million | 164 | 28 | 18 | 17 |
| link recall | 99.41% | 99.32% | 99.44% | 99.46% |
| path accuracy | 95.67% | 95.40% | 96.10% | 96.02% |
| false links; false silent hops | 0; 0 | 0; 0 | 0; **4** | 0; **4** |
| 99th percentile of a shard's wait for slots | not counted | under 500 ms | under 500 ms | under 500 ms |
| and of a result's wait to be saved | under 1 s | under 1 s | under 1 s | under 1 s |
| the emulator's greatest lag | 336 ms | 426 ms | 243 ms | 165 ms |
| gates | **overruns failed** | passed | **overruns and silent hops failed** | **silent hops failed** |

### What bounded the first

| minutes | probes a second | keeper's core | a shard's, mean | bound |
|---|--:|--:|--:|---|
| 1 to 5 | 22,000 to 32,000 | 98% | 52% | the keeper. Its answers came so late that up to a fifth of the slots were missed and booked again |
| 5 to 30 | 17,000 to 25,000 | 97% | 55 to 84% | the keeper. Unlisted hubs gave 14 to 25 replies a second of 50, with up to 12,000 probes waiting at one |
| 30 to 44 | 17,000, falling to 10,000 | 81 to 94% | 66 to 90% | the busiest shards, and the queue at that hub |
| 44 to 48 | falling to 400 | | | fewer and fewer origins |
| 48 to 52 | under 100, mostly under 10 | 13% | 13% | grafts and their checks, with nothing waiting for a budget |

The keeper spent a third of its time on new claims, a sixth to a third on queues, and up to a fifth making and freeing the claims' tuples. Forecasts were about half of a shard's planning. Shards ended at 2.7 to 3.4 GB.

The results do not name the planner's step, so the hottest routers' replies were classed by their rows. At hubs that answer from their ingress, 3 to 7% were repeats, and 31 to 51% were to a vantage that sent three flows or more toward the prefix.
Another 40 to 55% were toward prefixes that 100 vantages or more had probed. Three small routers at hop 5 of one vantage gave 43,000 replies each, to probes toward the members of hundreds of origins.

The overrun was at an unlisted router with 18 interfaces that answers from its egress and gives no alias signal. It dropped 2 of 8,139 requests within 40 ms, at 575 s, and its peak was 57 a second.
Another router was held to one reply a second for at least 12 minutes, although it had dropped nothing.

### What bounded the second

| minutes | probes a second | keeper's core | a shard's, mean | bound |
|---|--:|--:|--:|---|
| 1 to 8 | 37,000 to 48,000 | 90 to 97% | 43 to 88% | the keeper, at 21 µs a probe. Hardly a slot was missed |
| 8 to 16 | 33,000 to 39,000 | 92 to 97% | 89 to 94% | the keeper and the shards |
| 16 to 24 | falling to 4,000 | | | a listed hub with 380 interfaces, which gave 28 to 41 replies a second |
| 25 to 32 | 100 | 15% | 13% | dividing one origin's prefixes between two trees, with tests that all fell on three small routers |
| 32 to 38 | not recorded by step, but for 8 s that were mostly grafts | | | |

**A third of that round sent under 1% of its probes.** The three small routers of the first round were probably the same thing. A division keeps a few tests however many prefixes it has to sort.

### The faults

They struck the third round. Each lasted 60 s, and the agents came back. The rate is that of datagrams at one of the emulator's machines, against the 30 s before.

| at | fault | probing stopped for | afterwards |
|--:|---|--:|---|
| 163 s | the leader, with three shards, lost power, and nothing answered in its place | 0 s; the worst second had 66% | a new leader after 4.5 s, and its shards' successors after 5 to 6 s |
| 323 s | 30 agents were killed | 0 s | no dip |
| 483 s | the replica with the keeper and four shards was cut off from replicas and agents, but not from readers | 8 s | 90% of the rate after 25 s |

The round took 1.5% longer than its twin and sent 4.8% more probes. That is one pair, and machines differ in speed. Its percentiles lack what the replaced shards had counted.

**The promise that budgets hold was broken**, by one overrun 16 minutes after the last fault. An unlisted hub with 26 interfaces, which answers from its ingress and gives no alias signal, dropped 10 of 32,784 requests between 1,520 and 1,577 s.
The other three promises were kept, on 27,428 readings and 44,605,943 receipts. Receipts were compared by hash, and are those of 19 of the 20 agents' machines: the last was lost around the seal, by no planned fault.
The twin kept every promise, on 26,119 readings and 44,682,223 receipts. The false silent hops were in inferred paths.

### A warm round, which did not publish

It ran at 8b0a37e from the second round's map, on the evolved network. **It has no audit.**

- With 8 shards or more, the spare shard replayed all the links of the last map. It spent 17 minutes in `Recall.spots`, which converted a whole column at every call, and sent no alias probes. The other 15 shards were nearly done after 16.5 minutes.
- The replicas were restarted with a fix, and the round was sealed 4 minutes later, after about 1,290 s and 18.5M probes.
- The 8 GB disks then filled, and the leaders stepped down in turn. Each replica's API keeps its own copy of the map, 2.1 GB here.
- The emulator counted **3 overruns**: a listed hub with 380 interfaces peaked at 101% at 293 s, an unlisted one with 84 dropped 1 request at 370 s, and a listed one with 96 dropped 3 at 571 s.

## `meridian` at 099cb4a

**The round did not finish. It was cancelled after 2,231 s for lack of time, in a tail of `divide` probes, and its map missed two gates. No promise was broken.**

It was one cold round on seed 8301, with faults and no twin. The layout was [as before](#meridian-with-the-calendar), with 20 shards, twelve 2-core emulator hosts, and 3 cores for each 30 agents.
A trial of the recorder had probed the same network for 26 s; its state was deleted.

| | |
|---|--:|
| until the seal, by `round cancel`; then until a reader got the map | 2,235 s; 83 s |
| probes | 45.3M, 99% of them in the first 23 minutes |
| hot load | 69,642; the hottest hub had 32,666 requests |
| overruns; highest peak | 0; 85% |
| targets accounted for; wrong last hops | all, as traced; 43 |
| link recall | **98.76%**, below the map's own 99.25 to 100% |
| path accuracy | **88.64%** |
| branch recall; traceroutes held | 82.0%; 74.9% |
| false links; false silent hops | 0; 0 |
| 99th percentile of a shard's wait for slots | under 500 ms (99.05% were); under 1 s in the worst two minutes |
| and of a result's wait to be saved | under 1 s |
| the emulator's greatest lag | 406 ms |
| a replica's disk at the seal; with the map; with the API's copy too | 1.6 GB; 4.0 GB; 6.3 GB |

Of 10,000 sampled paths, 703 had an unknown hop. The largest origin has 6.2% of the prefixes and was probably still undivided, so the misses say little about a finished round.

Each of 44,123,575 receipts, from all 600 agents, is a row of the map by its hash. Each target is listed once, and its last hop answered its vantage in `hops.parquet`. Two readers on each replica got 49,095 answers of
404 and 904 manifests, never in the wrong order, and 46 refusals with a 503. The manifests and 84 files, from all five replicas, equal the fetched map's. With one map and no tight budget, promises 4 and 5 were hardly tried.

### What bounded it

CPU is in percent of a core, averaged over two minutes. An agent used at most 2% and 43 MB on the two machines that were examined, the helper at most 34%, and a shard at most 2.1 GB.

| minutes | probes a second | keeper | shards | the hottest routers' replies a second, of 50 | bound |
|---|--:|--:|--:|--:|---|
| 0 to 4 | 31,000 to 52,000 | 81 to 85 | 28 to 83 | 22 to 35 | probably the keeper, with over 130,000 probes waiting |
| 4 to 8 | 50,000 to 64,000 | 89 to 94 | 80 to 99 | 23 to 33 | the keeper and the shards |
| 8 to 16 | 29,000 to 37,000 | 72 to 86 | mostly 74 to 99 | 14 to 34 | the shards, five on each of four replicas after the faults |
| 16 to 26 | 20,000, falling to 1,400 | 58, falling to 21 | the busiest 98, the idlest 11 | hubs falling from 36 to 2 | the busiest shards |
| 26 to 37 | 400, then 170 | 18 | 10 to 20 in the end | 45 to 48, at a router with 3 interfaces | **that router. From minute 28, all but a few probes were `divide`** |

That router had been at its whole share since minute 20. Of its 35,000 rows in the map, 34,802 are toward the largest origin (124,937 prefixes), and 29,893 are from one vantage at hop 7. This is
[the second round's tail](#what-bounded-the-second) again. Meanwhile `status` showed a progress of 0.9999, and an end within seconds, for at least 7 minutes. 1ec6c2f has since changed the division, and was not run here.

### Its faults

Each lasted 60 s. The rate is that of probes at one emulator host, against the 30 s before.

| at | fault | probing stopped for | afterwards |
|--:|---|--:|---|
| 405 s | the leader, with four shards, lost power, and nothing answered in its place | 0 s; the worst second had 61% | a new leader after 5 s, its shards' successors after 7 to 8 s, and 90% of the rate after 66 s |
| 565 s | 30 agents were killed, and came back | 0 s | no dip |
| 666 s | the replica with the keeper and five shards, by then the leader too, was cut off from replicas and agents, but not from readers | 11 s, and **23 s under a tenth of the rate** | the new keeper was ready after 11 s, and 90% of the rate was back after 30 s |

At 490 s, 20 s after the first replica had returned, the rate halved and bookings took up to a second, for over a minute. The keeper's machine was then about 90% busy, with five shards and the lead, and the keeper got 68 to 80% of a core.
The cause is not known. A replica that returns gets no shard back.

## 600 machines

600 one-core machines each ran one agent and one emulator host, 30 to 60 ms from five 4-core replicas on etcd. The code was 4445619, with 6 shards. The network was `medium`, seed 8103, with
`agents=600 prefixes=20000 routers=3000 origins=200 transits=40 exchanges=4`. There were no faults. Idle tunnels between the machines close, so each sent every other a datagram every 15 s.

| | |
|---|--:|
| until the seal; then until the map | 190 s; 9 s |
| probes | 1,396,616 |
| receipts, all in the map | 1,328,354 |
| requests at the hottest router | 4,686 |
| overruns; highest peak | **1**; 108% of a rate |
| last hops, link recall, path accuracy | 19,999 of 20,000, 99.36%, 96.4% |
| false links, false silent hops | 0, **1** |
| 99th percentile of a shard's wait for slots; of a result's wait to be saved | under 100 ms; under 300 ms |
| the emulator's greatest lag | 176 ms |

**Two gates failed, and the promise that budgets hold was broken.** An unlisted transit router with 19 interfaces got 108 requests in one second at 140 s, and dropped 6. It had been answering since 2 s, got only 2,292 requests in all,
and is one router in the map. So it was a burst of probes that were not foreseen there; whose is not known. The false silent hop was in an inferred path. The other three promises were kept, on 20,000 targets and 3,529 readings.

## Not run

- A whole, audited warm `meridian` round, and a finished cold one at 099cb4a.
- Agents that stay dead, a rolling upgrade, and a replica that moves to another host name.
- The systemd units.
