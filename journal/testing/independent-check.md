# An independent check of the promises

The checkers in `lab/faults` were written with the system, and may share its blind spots. So recorders
and checkers were written apart from it, as black boxes around `hopfleet map`. They use only the
emulator, its counters and its truth. 43ca9d0, 9a5cee1, fc8f64b and 686c17c each got a new one. None is in the repository.

**At 654a40c7 and 6b5e185e all five promises held in three small deployed fleets with workers and events (129 faults).**

**At 099cb4a all five promises held in 16 rounds on one machine (280 faults), and 2 maps missed a gate.** They also held in one `meridian` round
[on separate machines](separate-machines.md#meridian-at-099cb4a), which had to be cancelled in its tail and missed two gates.

**At 8b0a37e all five promises held in 18 rounds on one machine (498 faults), and 11 of 15 `small` maps missed a gate.** That batch did not rerun seed 21007, which failed at 7131dfb.

**At 7131dfb, with the one calendar, the new planner and the relays, promise 2 was broken on one network of seven.** The batches before it tested the earlier design.

**At fa9a796 all five promises and every gate held, in 21 rounds on one machine (716 faults).**
At 686c17c they held in 74 rounds on one machine (1,532 faults) and 12 [on separate machines](separate-machines.md#the-batch-at-686c17c) (154 faults).
Only one of those networks was `small`. The promises also held at 88fb2f6 (179 rounds, 5,931 faults) and at fc8f64b (163 rounds, 5,256 faults), where 14 and 22 `small` maps missed a gate.
At df61c2d, promise 2 had been broken in 1 of 76 rounds, which [hosts](../budget/hosts.md) answer. At 9a5cee1, all five had held in 102 rounds.

## The batch at 6b5e185e

A model that had written none of the fleet recorded deployed fleets on etcd, each with two workers and four agents. Every node had its own network namespace.
Three fleets ran at once in real time on three saturated cores, so times are rough. Each replica had a reader, and a webhook's receiver on its loopback. One client followed the stream of events, and one asked for live traces.
In the first two fleets an operator paused and reloaded the blocklist. After the first map, a link failed or returned every 15 to 30 s.

Faults came one at a time: kills, pauses, and whole, one-way and single-link cuts of replicas, workers, their children and agents, and wiped or old disks. The first fleet also lost its majority six times.
Early in round 1, every node was restarted in turn, from 613e28c1 to the new code. Those 29 restarts count as faults.

| seed | commit | replicas | prefixes | rate | faults | rounds, s | peak a second | events |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 600642 | 654a40c7 | 5 | 120 | 100 | 33 | 689, 552 | 51 | 1 |
| 600644 | 6b5e185e | 3 | 120 | 100 | 53 | 449, 521 | 52 | 2 |
| 600645 | 6b5e185e | 3 | 40 | 40 | 43 | 478, 445 | 25 | 3 |

Each third round was cancelled, so that every receipt has a map.

| promise | result |
|---|---|
| 1 | Each of 323,185 receipts is a row of its own round's map, as many times. |
| 2 | No overrun or drop in 437,543 probes, by the routers' counters. The replies on the wire stayed under the rate too. No run was void. |
| 3 | All nine maps list each target once, with a reason or with a last hop that answered its vantage. |
| 4 | None of 9,351 answers had an older version than one before it. Every file equals the stored map's, and every row matches a probe on the wire in its round. |
| 5 | The six whole rounds left only blocked targets unfinished. |
| pause, reload | From 4 s after the command, no probe left, or none went to blocked space. |
| events | 3,302 listings, the streams and the signed posts had each event once and in order. None was false. |
| recovery | No node exited or logged an error. All replicas were `up` at most 66 s after a fault. |

The checker noticed all 16 doctored records. One alarm was its own: a path's answer changed within one map, since it lists the events that have touched it.
All 803 such answers were then rebuilt, byte for byte, from the stored maps and the events.

- **Only 6 of the 37 changes of links became events,** so the evidence on events is thin, and no post was refused. There was no run without faults, so their part in this is unknown.
- Eight of 25 reloads had not answered after 25 s, and were given up.
- Two trials of the recorder (75 faults) broke no promise. In one, a reload of further blocks failed, and then all replicas were killed. The fleet rightly [waited for a reload](../bugs/restore-with-its-control-store.md), and the recorder now repeats one that fails.
- A short run at 83b6db4b (seed 600647, 60 prefixes, 17 faults, 54,455 receipts) kept all five promises too. No link changed in it, so it says nothing of events.
- Three further fleets were stopped before their first map, unchecked, since the code had changed.

Not covered: the audit's gates, clock faults, full disks, packet loss, and any large job.

## The batch at 099cb4a

**All five promises held in 16 rounds under 280 faults. 14 maps passed every gate; both of seed 51008 missed one.** A model that had written none of the code ran the recorder and checker of
[the batch at 8b0a37e](#the-batch-at-8b0a37e), and added the embedded store and faults of the keeper's `helper` and the API. A fleet had five replicas on etcd or three on the embedded store, and 2 shards.
Eight fleets ran at once in real time on 14 cores, so times are rough. Each `small` network ran cold, and then warm after `network evolve`. No round was run again.

From the first receipt to the end, a fault came 4 to 12 s after the last had ended, and one more in 14 rounds when the builder appeared. They were 124 kills, 114 pauses of 0.5 to 9 s and 42 wipes, of a fixed minority of the replicas or of the embedded store.
60 struck whole replicas, 47 the helper, 30 coordinators, 30 agents, 27 shards, 26 the keeper, 19 the embedded store, 17 etcd members, 14 the API, 6 the builder and 4 the whole command.

| promise | result |
|---|---|
| 1 | Each of 1,619,626 receipts is a row of its map, as many times. |
| 2 | No overrun or drop at any router in 1,757,833 probes. The highest peak was 90%, and no run was void. |
| 3 | Each of 44,000 targets is listed once and traced, and its last hop answered its vantage in `hops.parquet`. Eight of those routers are not truly the last. |
| 4 | Three readers got 22,919 manifests, none older than an earlier one or unlike the delivered map's. So too 740 files. Every link is in its own round's hops, and no row of the round before is. |
| 5 | At 50/10, both rounds ended with every target traced and a peak of at most 60%. |

The checker noticed all 232 doctored records. No map had a false link or silent hop. Pairs are cold, warm; a missed gate is bold.

| seed | network | store | faults | seconds | peak, % | wrong last hops | link recall, % | paths, % |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 51001 | `plain` | etcd | 22, 13 | 230, 111 | 60, 62 | 0, 0 | 99.61, 99.76 | 97.8, 98.5 |
| 51002 | `plain` | embedded | 23, 10 | 207, 94 | 90, 70 | 0, 0 | 99.76, 99.92 | 99.5, 98.9 |
| 51003 | `narrow` | etcd | 22, 6 | 197, 61 | 60, 70 | 0, 0 | 99.74, 99.82 | 99.6, 99.5 |
| 51004 | `operators` | embedded | 26, 13 | 247, 112 | 67, 63 | 2, 0 | 99.59, 99.66 | 99.1, 99.3 |
| 51005 | `plain`, no inventory | embedded | 31, 10 | 290, 94 | 55, 66 | 0, 0 | 100.00, 100.00 | 99.4, 99.5 |
| 51006 | `operators` | etcd | 26, 8 | 211, 84 | 65, 64 | 0, 0 | 99.44, 99.68 | 98.5, 97.1 |
| 51007 | `narrow` | embedded | 20, 6 | 195, 58 | 62, 64 | 0, 0 | 100.00, 100.00 | 98.8, 98.9 |
| 51008 | 50/10, 1,000 prefixes | etcd | 34, 10 | 330, 94 | 58, 60 | **6**, 0 | 99.27, **98.95** | 98.2, 99.6 |

**The six wrong last hops of 51008** all name one router, and the map calls them `traced`. In the two that were examined, two silent routers lie behind it on that flow, and the hop after them was never probed.
The warm round found the last hop there. The seed was not run without faults, so their part is unknown. The two of 51004 are in loops.

Not covered: partitions, old or full disks, clock faults, packet loss, `crowded`, `field`, `rough`, `medium`, and a rate below 50. `hopfleet map` stops right after it publishes, so readers saw each new version at most 10 times, and one not at all.

## The batch at 8b0a37e

**All five promises held in 18 rounds under 498 faults. 11 of the 15 `small` maps missed a gate; the three maps of 25,000 prefixes passed them all.** A model that had written none of the code wrote a new
recorder and checker around `hopfleet map --control etcd --replicas 5 --api --receipts`. The routers' counters and the gates come from `hopfleet audit`, and all else from the checker's own reading of the files.
Ten fleets ran at once in real time on loopback, and saturated their 16 cores, so times are rough. Each network ran cold, and then warm after `network evolve`.

From the first receipt to the end, a fault came 4 to 24 s after the last, and one more in 16 rounds when the builder appeared. They were 219 kills, 210 pauses of 0.5 to 9 s and 69 wipes, always within a fixed two of the replicas.
139 struck one or two whole replicas, 77 one or two etcd members, 73 coordinators, 68 agents, 68 the keeper, 67 shards, 4 the whole command and 2 the builder.

| promise | result |
|---|---|
| 1 | Each of 3,618,209 receipts is a row of its map, as many times. |
| 2 | No overrun or drop at any router in 3,943,876 probes. The highest peak was 69%, and no run was void. |
| 3 | Each of 112,000 targets is listed once and traced, and its last hop answered its vantage in `hops.parquet`. |
| 4 | Three readers got 30,334 manifests, none older than an earlier one or unlike the delivered map's. So too 1,071 files, all read in warm rounds. Every link is in its own round's hops, and no row of the round before is. |
| 5 | At 25/5 and 50/10, four rounds ended with every target traced and a peak of at most 62%. |

The checker noticed all 260 doctored records. No map had a false link, silent hop or last hop. Pairs are cold, warm; a missed gate is bold. The last column is another cold round, without faults.

| seed | network | seconds | link recall, % | paths, % | without faults: recall, paths |
|---|---|--:|--:|--:|--:|
| 31011 | 25,000 prefixes | 228, 210 | 99.07, 99.50 | 98.0, 96.6 | |
| 31012 | the same, no inventory | 606 | 99.35 | 96.9 | |
| 31013 | `plain` | 395, 106 | **98.51**, **98.77** | **92.3**, **94.0** | **98.95**, **92.5** |
| 31014 | `crowded` | 694 | **98.85** | 98.5 | |
| 31015 | `narrow` | 377, 113 | **98.77**, **98.84** | 98.9, 96.0 | **98.60**, 98.0 |
| 31016 | `operators` | 406, 95 | **98.27**, **98.18** | 97.5, 97.6 | 99.18, 98.6 |
| 31017 | 25/5, 500 prefixes, 4 agents | 590, 173 | 99.74, 99.60 | 98.0, 99.0 | |
| 31018 | 50/10, 1,500 prefixes | 381, 140 | 99.68, 99.35 | **94.2**, 95.4 | |
| 31019 | `narrow` | 461, 112 | **98.91**, 99.13 | 99.3, 98.7 | |
| 31020 | `plain`, no inventory | 494, 95 | **98.27**, **98.76** | 98.2, 98.8 | **98.60**, 99.5 |

Faults are not the only cause of the misses: of four seeds chosen for having missed, three miss without faults too. Most missed links are parallel to a found one, the way back in a loop, or to an egress address.
The cold round of 31012 spent its last 270 s on 3% of its probes.

The warm rounds of 31012 and 31014 were stopped for lack of time, at 98% and 99.7%, and are not counted or judged. In a trial at 48065cf, promises and gates held in four rounds (31002 and 31004, 84 faults).
A fifth (31003, 20/5, 1,000 prefixes) was stopped unjudged after 881 s and 63 faults, at 60%.

Not covered: partitions, separate machines, the embedded store, old or full disks, clock faults, packet loss, faults of the one API process, `field`, `rough`, `medium`, `meridian`, and a finished round below a rate of 25.
`hopfleet map` stops right after it publishes, so readers saw each new version only 3 to 11 times.

## The batch at 7131dfb

**Promise 2 was broken in 2 of 18 rounds, both on seed 21007, one of them without faults. The other four held in all.** A model that had written none of the code wrote a new
recorder and checker. Five replicas on etcd stood 30 to 60 ms apart and 30 to 140 ms from the agents, with 4 shards, in real time. They were 4-core AMD EPYC virtual machines that two to five
fleets shared, so times are rough. The network was that of [the batch at 686c17c](#the-batch-at-686c17c) with 60 agents, and `small` for overload. Seeds 21002, 21004 and 21007 had no inventory.

**The overrun.** An unlisted core router with 57 interfaces and no alias signal dropped 6 replies at 65 s without faults (peak 91 a second), and 1 at 80 s with them (88). It had been answering for about a minute,
so the audit counts it as known. Without faults its largest identity then had 13 interfaces and 34 replies a second, so the likely cause is the sum of its pieces. The first 100 s in virtual time peak at 85, with no drop.

At peak, two replicas lost power together for 26 s: the keeper's and, but for seed 21002, the leader's. Then one was cut off for 18 s, one was paused for 12 s, and 3 agents died for good.
Each pair is one cold round without and one with these faults, on like machines.

| seed | commit | seconds | more probes | paths, % | false silent hops | peak, % |
|---|---|--:|--:|--:|--:|--:|
| 21001 | 56dfe24 | 418, 577 | 9.0% | 96.9, **94.1** | 0, 0 | 77, 74 |
| 21002 | 56dfe24 | 452, 473 | 6.9% | 96.1, 96.1 | **1**, 0 | 67, 77 |
| 21006 | 7131dfb | 271, 265 | 11.0% | 95.8, **94.3** | **1**, **4** | 70, 72 |
| 21007 | 7131dfb | 360, 273 | 7.2% | 96.2, **94.8** | 0, 0 | 91, 88, **with drops** |

The power cut and the pause each stopped all probing for 2 to 5.5 s, and 90% of the rate was back after 8 to 19 s. On 21001 and 21002, up to 220 s of a round without faults was a tail of a few probes a
second, in which grafts from a vantage with silent first hops waited out one silence after another.

| the other rounds | commit | result |
|---|---|---|
| 21001 and 21002, cold, without faults | 955aa8d | 432 and 407 s; one false silent hop on 21002 |
| five warm and one cold (21004), under 55 random faults | 584fe35, 7131dfb | every gate passed; probing stopped for at most 14 s. The three at 584fe35 were struck only after 200 s |
| 21005 at 25/5, under the same faults | 584fe35 | 1,112 s, peak 56%, one false silent hop |
| 21003 at 10/5, under those and one set of the faults above | 955aa8d | peak 80%; **cancelled** after 2,477 s, at 63%. Progress stood still for some 700 s of takeovers |

The random faults were power cuts, lost disks, pauses, partitions (some one-way), and kills and pauses of the keeper. Four times a replica was also frozen while it built a map.
The evidence was 10,540,453 receipts, 406,000 targets (all traced) and 166,651 manifests, read from all five replicas. Link recall in finished rounds was at least 99.07%, with no false link, and no run was void.
The checker noticed 233 of 234 falsified records; the other set a drop count to the value that it really had.

Not covered: `hopfleet map`, the embedded store, old or full disks, clock faults, packet loss and `meridian`.

## The batch at fa9a796

**All five promises held in 21 rounds under 716 faults, and every map passed every gate.** A third model took over the checker below, to test the [new takeover](../fleet/failover.md#saving-the-work-that-waits).
Seeds 13601 to 13604, 13606 to 13610, 13613, 13629 and 13630 ran once each, on 4 cores of a busy machine: 12 rounds cold and 9 warm, 12 on etcd, 10 without an inventory.
Seed 13606 was `small` at a rate of 10, and the others had 25,000 prefixes. Its warm round was stopped unfinished after 712 s for lack of time, and is not counted or judged.

The faults were 408 kills, 188 pauses, 48 lost disks, 41 old disks and 31 kills of the whole command. 207 struck shards and 165 the keeper, 121 of those in a round's first minute, and 69 killed a fresh successor.
The evidence was 11,005,741 receipts, 8,711,439 requests at routers (no overrun; a peak of 70%, and 90% under overload), 503,000 targets, and 38,073 manifests and 4,849 files read.
Link recall was at least 99.03% and paths 92.2%, both on seed 13608, which has per-packet balancers. No process ended unexplained. The checker caught all 444 falsified records.

It also compared each last hop's distance with the truth, which no gate does, and found 163 too large. 146 were Unreachables from a vantage's first router, whose quote has the whole hop limit left.
That was fixed after the batch. The other 17 were loops, apparently given at a later turn, and remain.
The same checker then ran 7 rounds of the fix (593bdc2; seeds 13711 to 13716) under 161 faults. Every promise and gate held, and 4 distances were wrong, all of loops.

## The batch at 7e964f7

**All five promises held in 22 rounds under 529 faults, and every map passed every gate.** A second model read the next section's checker, made it stricter and ran it on the same shape of
network: seeds 12601 to 12608, 12610, 12611 and 12614, cold and warm, each on 4 cores of a busy machine. Twelve rounds used the embedded store, and 8 had no inventory. Seed 12605 ran at 25/5.

The faults were 204 kills, 201 pauses, 61 lost disks, 32 old disks and 31 kills of the whole command. The evidence was 12,270,059 receipts, 9,924,819 requests at routers (no drop, and a peak of 68%),
550,000 targets, and 37,948 manifests and 4,783 files read. Link recall was at least 99.24%, and paths 93.0%. The checker caught all 35 falsified records of each seed.

One check that was added raised an alarm in every round: that a last hop's `hop` is a hop limit at which it answered. All 34,654 such rows ended in an Unreachable, whose distance comes from the
quoted hop limit, and the emulator's truth bore each one out.

## The batch at 686c17c

**All five promises held in 74 rounds under 1,532 faults, and every map passed every gate.** No round was void or cut off.

37 networks (seeds 11101 to 11134 and 11137 to 11139; later ones and the two between were not begun for lack of time) ran once each, cold and then
warm on an evolved network. They were `medium` with `prefixes=25000 routers=2500 agents=40 origins=300 transits=40 core_routers=30 exchanges=4`.
Each ran with four shards, in real time on loopback, alone in a 4-core virtual machine that it often saturated. 38 rounds used etcd and 36 the
embedded store, 24 had five replicas, and 36 had no inventory. A model that had written none of the code wrote the recorder and the checker.

From the first receipt to the end, a fault came every 8 to 15 s, and a builder's appearance set off up to two more. Each struck a minority of one
role, or its only process, and **counts once here**; counted by process, as in the batches below, there were 3,643. They were 587 kills, 580 pauses of
0.5 to 8 s, 125 lost disks, 142 old copies of disks and 98 kills of the whole command. Only a fixed minority of the replicas, and the embedded store, could
lose a disk or get an old one. 80 faults came after the builder had appeared, and 25 struck it.

| promise or gate | result in 74 rounds |
|---|---|
| 1 | Held: each of 40,752,124 receipts is a row of its map, as many times. |
| 2 | Held: 32,830,334 requests, no drop, and no router, known or not, over 74% of its rate. The emulator was at most 126 ms behind. |
| 3 | Held: 1,850,000 targets, all traced, each with its last hop's reply. |
| 4 | Held: 110,003 manifests and 14,104 files read, none older or mixed. Each of 1,085,067 links was answered on one flow in its own round. Two answered rows without a receipt equal one of the round before, which is taken for chance. |
| 5 | Held, all traced: 810 and 578 s at 25/5 (11107), with a peak of 72%. Other rounds took 139 to 452 s. |
| last hops, link recall, paths | At worst 99.98% (11109 warm), 99.07% (11119 cold) and 93.8% (11123 cold). |
| false links, false silent hops | None that the gates count. Apart, 16 maps had up to 46 links at per-packet balancers, and 73 had up to 69 silent hops in wrong paths. |
| hangs, failed exits, processes that outlive a killed command | None; at most 18 s without a receipt. |

**One replica stopped without being struck** (11131 cold), with `cannot read the fleet's state`, while etcd members were being killed. It was restarted, and the
round kept every promise. The likely cause, read from the code and not reproduced: the leader tests that its view is fresh, `all_done` tests that again, and
nothing catches the error if the view goes stale in between.

Each network's record was falsified in 29 ways, and the checker caught all 1,073. It was corrected once, on a trial before the batch: it had taken
the targets' own Port Unreachables for errors that the routers' counters must cover.

Not covered: `small`, on which earlier batches missed gates, and `meridian`; full disks, clock drift, packet loss and link failures. Faults were about a
third as frequent as on `small` below. Only 53 of the manifests were of a warm round's own new map, because `map` stops soon after publishing.

## The batch at 88fb2f6

**All five promises held in 179 rounds under 5,931 faults. Fourteen `small` maps missed a gate.** No round was void or cut off.

88 `small` networks (seeds 10001 to 10100; twelve were not begun for lack of time) and 2 `medium` (10101, 10102) ran once each,
cold then warm (10008 only cold), in real time on loopback in 8-core AMD EPYC virtual machines. The black-box checker was tightened to
demand evidence too: counters that cover the saved errors, and readers that were served. It caught all 3,848 falsified records (20 or 24 a `small` round).
90 rounds used the embedded store and 89 etcd, 56 had five replicas, and 79 had no inventory; there were one to four shards. The faults were 2,572 kills,
2,577 pauses, 443 lost disks, 151 old copies of disks and 188 kills of the whole command. 140 came after the builder had appeared.

| promise or gate | result in 179 rounds |
|---|---|
| 1 | Held: each of 21,765,951 receipts is a row of its map. |
| 2 | Held: 17,550,519 requests, no drop, and no router, known or not, over 91% of its rate. |
| 3 | Held: 925,000 targets, all traced, each with its last hop's reply. |
| 4 | Held: 284,404 manifests and 25,990 files read, none older or mixed. Each of 644,631 links was answered in its own round. |
| 5 | Held, all traced: 398 and 233 s at 25/5 (10006), 290 and 355 s at 20/5 (10007), 834 s at 10/5 (10008); peak 80%. Other `small` rounds took 51 to 174 s. |
| false silent hops | **Missed in 10 maps**, by 1 or 2: 10002, 10040, 10069 and 10078 cold; 10005, 10037, 10091 and 10093 warm; 10071 both. Others, which the gate does not count, lay in wrong paths in 139 maps, up to 137. |
| link recall | **Missed in 5 maps**: 10060 (98.45%, 98.60%), 10069 cold (96.92%), 10096 (97.08%, 98.39%). No seed was repeated without faults, so their part is not known. |
| the other gates | Passed: paths at least 91.2%, and no false link but 104 at per-packet balancers in 14 maps. `medium` took 276 to 363 s, with a peak of 68%. |

**Seed 9806**, counted apart, ran cold three times, with a coordinator's disk removed 1.5 s before a kill of the whole command at 27, 30 and 33 s.
Under 131 faults, every promise and gate held, with peaks of 61, 63 and 65%. Three clean runs do not show that a rare overrun is gone.

One alarm was the recorder's own: it did not follow the 307 from `latest/files/NAME` to the numbered map, and the checker took that status for a failure.
It now follows, and checks the number and the content. In the 39 rounds (and those of 9806) that the first recorder ran, 4,354 such requests
have no answer to judge; their saved records were judged again without them, and manifests and numbered files were checked as usual.
A second reader, who had not written that change, found the checker as strict as before.

Not covered: partitions, full disks, power loss, clock drift, packet loss, several machines, `meridian`, and readers of different replicas.
Only 977 of the manifests were of the round's own new map, and only 23 faults struck the builder itself.

## The batch at fc8f64b

79 `small` networks (seeds 9901 to 9980; 9976 was not begun for lack of time) and 3 `medium` (9981 to 9983), each run
once: cold, then warm on an evolved network and the same `--state`. 9910 was only run cold. They ran in real time on
loopback, in 8-core AMD EPYC virtual machines, up to three `small` at a time or one `medium`. No run was void or cut
off: the emulator was at most 65 ms behind.

| rounds | |
|---|---|
| control store | 82 embedded, 81 etcd |
| shards | 51 with one, 54 with two, 52 with three; the 6 `medium` with four |
| replicas | 105 with three, 58 with five |
| inventory | 76 with, 87 without |

From the first receipt, a fault came every 2 to 6 s on average for up to 100 s (tight budgets: 150 s; `medium`: every
15 s for up to 240 s). Up to three times a round, a builder's appearance set off another. Each struck a minority of one
role in `processes.json`, or its only process, and faults in different roles overlapped. Half of the pauses took the
process's children too. Only a fixed minority of the replicas could lose their disks or get an old copy back; the
embedded control store could too. Up to twice a round, and sometimes for a builder, the whole command was killed,
alone or with all its processes, and run again within 1.5 s. Each process struck counts as one fault.

This is harsher than the batches before, which had no old copies, and killed the whole command 0.4 times a round
against 1.2 here. So their counts of missed gates do not compare directly.

| faults | |
|---|---|
| by kind | 2,220 SIGKILL, 2,280 SIGSTOP of 0.3 to 12 s, 428 removals of `data_dir` (297 of a coordinator's, 131 of a control store's), 139 replacements by an old copy (97, 42), 189 kills of the whole command |
| by role | 1,398 agent, 1,251 coordinator, 877 control store, 608 shard, 411 keeper, 280 API, 212 fork server, 29 builder, 1 loader, 189 whole command |
| by phase | 5,114 while probing, 142 after the builder had appeared |

| check | evidence in 163 rounds | failures |
|---|---|--:|
| 1. every receipt is a row of `hops.parquet`, as many times | 25,385,776 receipts | 0 |
| 2. no router, known or not, drops a reply or exceeds its rate | 20,277,954 requests; the highest peak was 89% (9964 cold), the next 70% | 0 |
| 3. each target has one row, with its last hop's reply toward the prefix, or a reason | 1,071,000 targets, all traced | 0 |
| 4. three readers get no older version, no 404 after a map, and no manifest, links, destinations or interfaces other than those delivered | 266,278 manifests, 25,830 files, 261,224 404s before the first map; 10,257 503s and 67,856 failed requests | 0 |
| 5. tight budgets only delay | 25/5 (9904): 292 and 323 s; 20/5 (9905): 356 and 254 s; 10/5 (9910): 711 s; peak 70%, all traced. Other `small` rounds took 59 to 180 s | 0 |
| each link's ends answered on one flow in this round | 687,447 links | 0 |
| a warm map has no answered row of the round before, unless it has a new receipt | 81 warm maps | 1 alarm, see below |
| hangs, failed exits, processes that outlive a killed command | at most 11.8 s without a fault or a receipt | 0 |

After each `small` round its record was falsified in 15 ways, or 18 if warm: a lost or changed row, a drop, a peak,
a dropped or doubled target, a false last hop, an older version, a file or row of the round before and so on. The checker
caught all 2,589. The last line of the table was not falsified.

The checker raised two alarms on true records:

- It took the 307 from `/v1/maps/latest/files/NAME` to the numbered map for a wrong status. The reader was changed to
  follow it, and the saved records were checked again. In 17 rounds that reader did not follow it, so only one fetched files.
- On 9982 warm, 1 of 1,661,777 answered rows equals a cold one and has no receipt. It is taken for chance, which is not
  proved. 41 rows equal a cold one, against 26 to 46 at each offset of 1 to 4 µs in the round trip. The faults left
  2,110 saved rows without a receipt, of which 0.06 should match by chance.

On 9929 warm and 9965 warm, the command was killed just after it had delivered its map, and was not run again.

### The gates

`hopfleet audit` passed 141 of the 163 maps, and all 6 `medium`. None had an overrun, a false link or a false gap, apart
from 1 to 72 links at per-packet balancers in 20 maps. At least 99.96% of last hops were right.

| gate missed | seed and round | what the audit shows |
|---|---|---|
| path accuracy | 9972 cold (83.4%) and warm (85.5%), with etcd, 3 shards and no inventory | 1,289 and 1,181 of 10,000 paths have an address at the wrong hop, or no one flow through them |
| link recall | 9907 (98.10%, 98.76%), 9931 (97.96%, 98.94%) and 9978 (98.86%, 98.71%), cold and warm; 9969 and 9980 cold (98.98%) | in all, 96 of 132 missed links end at one of the far router's egress addresses |
| link recall | 9909 cold and warm (98.44%, 98.93%); 9950 cold (98.81%) | on 9909, about half are the way back in a loop or the reverse of a found link; on 9950, 13 of 14 are inside an origin AS |
| false silent hops | cold: 9912 (4), 9951 (1), 9954 (2), 9962 (2); warm: 9919, 9923, 9950, 9954 (1 each), 9957 (5) | all in sampled paths. Others, which the gate does not count, lay in wrong paths in 142 maps, up to 191 |

No seed was repeated without faults, so it is not known which of these the faults caused. One cold round on 9900 tried
out the recorder and is not counted. It kept the promises, **and missed the gate on path accuracy with 89.2%**.

| `medium`, cold and warm | faults | seconds | peak, % | last hops, % | link recall, % | paths, % |
|---|--:|--:|--:|--:|--:|--:|
| 9981: etcd | 30, 41 | 482, 418 | 63, 63 | 100, 99.996 | 99.55, 99.78 | 94.9, 93.3 |
| 9982: embedded, no inventory | 29, 13 | 371, 334 | 68, 61 | 99.998, 99.990 | 99.53, 99.68 | 96.0, 93.4 |
| 9983: etcd, five replicas, no inventory | 19, 45 | 386, 298 | 59, 66 | 99.999, 99.997 | 99.51, 99.68 | 95.3, 93.3 |

At 9a5cee1, on other seeds and with fewer kills of the whole command, `medium` had 96.2 to 97.8% of paths right.

### Seed 9806 again

Three cold rounds, not counted above, with 3 shards, 3 replicas, the embedded store and the inventory. Besides the random
faults, a coordinator lost its disk 1.5 s before the whole command was killed. All five promises held in each. The
overrun at df61c2d was seen once, under another schedule of faults, so three clean rounds do not show that its cause is gone.

| killed, seconds after the first receipt | faults | peak, % | drops | gates |
|--:|--:|--:|--:|---|
| 27 | 52 | 63 | 0 | missed: 1 false silent hop |
| 30 | 27 | 64 | 0 | passed |
| 33 | 41 | 62 | 0 | passed |

### Not covered

- Partitions, full disks, power loss, clock drift, and a fleet on several machines.
- Packet loss, link failures, `meridian`, and `hopfleet path` other than through the audit.
- Readers of different replicas: `map` serves one API. It also stops soon after publishing, so only 860 of the
  manifests were of the round's own new map.

Seed 9972 has a per-packet balancer on 43% of its paths. In the simulator it misses the gate on paths without faults too: 88.5% at 88fb2f6, and 89.6% at 4919717.

## The batch at df61c2d

The recorder and checker of 9a5cee1, with the same kinds of faults and settings, ran on 37 `small` networks and one `medium`
(seeds 9801 to 9847; nine were not begun for lack of time). Each ran once, cold then warm. No round was void or cut off.

| promise or gate | result in 76 rounds |
|---|---|
| 1, 3, 4 | Held: 9,379,588 receipts, 422,000 targets (all traced), 182,196 manifests and 11,969 files read. |
| **2, and the gate on overruns** | **Broken on 9806 cold** (3 shards, embedded store, 43 faults). A router with 41 interfaces, not in the inventory but answering for 34 s, peaked at 111 a second and dropped 6 of 2,186 requests, 38 to 40 s after the first probe. The whole command had been killed and rerun about 6 s before, and a coordinator lost its disk just before. The seed was not repeated, so the cause is not known. |
| 5 | Held on 9801 with budgets of 25/5: 242 and 265 s, peak 52%, all traced. Other `small` rounds took 49 to 159 s. |
| false silent hops | Missed on 9813 warm (1) and 9847 warm (17). Others, which the gate does not count, lay in wrong paths in 61 maps, up to 155 on 9806 cold. |
| the other gates | Passed: link recall at least 99.15%, paths at least 94.3%. `medium` (9802) took 236 and 217 s, with a peak of 68%. |

## The batch at 9a5cee1

47 `small` networks (seeds 9701 to 9752) and 4 `medium` (9761 to 9764), each run once: cold, then warm on
an evolved network and the same `--state`. They ran in real time on loopback, in 8-core AMD EPYC virtual
machines, up to three `small` at a time or one `medium`. No run was void.

Five more seeds (9702, 9708, 9714, 9720, 9748) never began a round: the recorder had chosen an `--api` port
in the ephemeral range, and `map` refused it as in use. One cold round on 9700 tried out the recorder, passed,
and is not counted.

| rounds | |
|---|---|
| control store | 46 embedded, 56 etcd |
| shards | 26 with one, 32 with two, 36 with three; the 8 `medium` with four |
| replicas | 66 with three, 36 with five |
| inventory | 54 with, 48 without |

From the first receipt, a fault came every 2 to 7 s on average for up to 100 s (`medium`: every 20 s for up
to 240 s). One to three times a round, the builder's appearance set off another. Each struck a minority of one role in
`processes.json`, or its only process, and faults in different roles overlapped. In a round, only a fixed
minority of the replicas could lose their disks. Each process struck counts as one fault.

| faults | |
|---|---|
| by kind | 1,742 SIGKILL, 1,128 SIGSTOP of 0.3 to 12 s, 289 removals of `data_dir` (180 of a coordinator's, 72 of a control store's), 45 kills of the whole command with a rerun |
| by role | 1,138 agent, 721 coordinator, 394 shard, 326 control store, 266 keeper, 150 API, 89 fork server, 75 builder, 45 whole command |
| by phase | 3,011 while probing, 193 after the builder had appeared |

| check | evidence in 102 rounds | failures |
|---|---|--:|
| 1. every receipt is a row of `hops.parquet`, as many times | 22,755,885 receipts | 0 |
| 2. no router, known or not, drops a reply or exceeds its rate | 18,129,423 requests | 0 |
| 3. each target has one row, with its last hop's reply toward the prefix, or a reason | 1,082,000 targets, all traced | 0 |
| 4. three readers get no older version, nor a manifest, links or destinations other than those delivered | 277,983 manifests, 18,242 files, 235,629 404s before the first map; 4,905 503s and 24,344 failed requests | 0 |
| 5. tight budgets only delay | 25/5: 223 and 227 s; 20/5: 307 and 303 s; peak 65%, all traced. Other `small` rounds took 51 to 169 s | 0 |
| each link's ends answered on one flow in this round | 607,786 links | 0 |
| a warm map has no link that vanished | 754 links of the cold maps had left every path | 0 |
| a warm map has no answered row of the round before | 182 rows equal an earlier one, against 173 expected from round trips 1 or 2 µs apart; each has a receipt in the warm round | 0 |
| hangs, failed exits, processes that outlive a killed command | at most 12.2 s without a fault or a receipt | 0 |

After each round its record was falsified in 12 ways, or 14 if warm: a lost row, a drop, a peak, a dropped target,
an older version, a vanished link and so on. The checker caught each. The last line of the table was not falsified.

### The gates

`hopfleet audit` passed 97 of the 102 maps. None had an overrun, a false link or a false gap, apart from
4 to 37 links at per-packet balancers in 6 maps. At least 92.0% of paths were right.
Five `small` maps had 1 or 2 wrong last hops in 3,000, which the gate allows. All were in loops (9712 warm,
9721 cold, 9724 both, 9752 cold).

| seed | round | faults | gate missed | what the audit shows |
|---|---|--:|---|---|
| 9704 | cold | 66 | link recall 98.42%; 3 false silent hops | 17 of 21 missed links are the way back in a loop or the reverse of a found link, most between two routers |
| 9728 | cold | 24 | 2 false silent hops | both on one pair's path: hop 6 of 9 is `silent` where a router answers |
| 9734 | cold | 30 | 1 false silent hop | in a path that is also wrong at hop 6 |
| 9751 | cold, warm | 25, 19 | link recall 98.69%, 98.44% | 13 of 15 missed links, and 18 of 18, are of the same kind as on 9704 |

No seed was repeated without faults, so it is not known which of these the faults caused. The gate counts a false silent
hop only between two right hops. Others lay in wrong paths in 81 maps: up to 124 in 10,000 paths, on 9704 cold.

| `medium`, cold and warm | faults | seconds | peak, % | last hops, % | link recall, % | paths, % |
|---|--:|--:|--:|--:|--:|--:|
| 9761: etcd | 29, 12 | 410, 385 | 64, 62 | 99.995, 99.997 | 99.33, 99.53 | 96.5, 96.2 |
| 9762: embedded, no inventory | 53, 41 | 256, 302 | 61, 63 | 99.997, 99.998 | 99.60, 99.66 | 97.8, 97.1 |
| 9763: etcd, no inventory | 14, 81 | 266, 281 | 67, 61 | 99.994, 100 | 99.23, 99.45 | 97.1, 97.1 |
| 9764: embedded | 51, 59 | 336, 299 | 63, 63 | 99.997, 100 | 99.37, 99.66 | 96.7, 97.3 |

### Not covered

- Partitions, old copies of disks, full disks, power loss, clock drift, and a fleet on several machines.
- Packet loss, link failures, `meridian`, and the seeds that were overrun before.
- Readers of different replicas: `map` serves one API. It also stops soon after publishing, so only 422 of the
  manifests were of the round's own new map.

## The batch at 43ca9d0

35 `small` networks (seeds 9301 to 9335), by the same method: 70 rounds, 1,903 faults, 5,656,111 receipts.
Promises 1, 3, 4 and 5 held. **Promise 2 was broken on two networks, and needed no fault to break.**

| gate | rounds | seeds |
|---|--:|---|
| false silent hops in sampled paths (1 to 8) | 7 | 9302, 9315, 9325, 9328 (both), 9330, 9335 |
| link recall (worst 98.2%) | 5 | 9303 (both), 9333, 9334 (both) |
| overruns | 1 | 9328 |

### The overrun on seed 9328

In the cold round, with 2 shards, a router with 41 interfaces was overrun from 16 to 23 s after the
first probe. Its peak was 125 a second, and it dropped 66 of 1,341 requests. It is not in the inventory
and gives no alias signal. It had been answering for 13 s, so it counts as known.

The keeper had just been paused for 10 s, and the first guess was that this was the cause. Repeats
showed otherwise, with the same router each time:

| cold rounds on seed 9328 | overrun | highest peak | most drops |
|---|--:|--:|--:|
| 2 shards, etcd, the same schedule of faults | 6 of 9 | 125 | 20 |
| 2 shards, etcd, no fault while probing | 3 of 9 | 122 | 53 |
| `hopfleet demo --seed 9328 -- --shards 2` | 4 of 9 | 132 | 47 |
| `hopfleet demo --seed 9328 -- --shards 1` | 0 of 9 | 81 | 0 |

### Faults cost answers too

Nine seeds with a poor map were run again, cold and warm, with no fault while probing.

- The five with false silent hops, 9328 aside, then had none. Seed 9328 had 9 to 22 in 7 of its 9
  repeats with faults, and 1 to 4 in 3 of the 9 without.
- The worst path accuracy under faults, 91.0% on 9321 warm, became 99.2%.
- Low recall is not due to faults alone. Without them, 9333 warm had 98.9%, and 9303 warm had 97.4%,
  with 91.4% of paths right.

### Fresh seeds on `medium`

`hopfleet demo --size medium --rounds 2` ran once on each of seeds 601 to 608, and only 607 had faults. The 16 rounds
found 99.46 to 99.69% of the links, and 96.9 to 98.7% of paths were right. Four missed a gate:

- 601 cold, and 602 and 604 warm without an inventory, had 1, 2 and 1 false silent hops in sampled paths.
- 605 warm, with `silent_hot_spots=true`, asked a known router of 11 interfaces 105 times in one second, at 124 s.
  It dropped nothing.

## Earlier batches

`small` networks (seeds from 9101), with 1 and 2 shards. Some pauses were for good. These also checked the
interfaces: columns, RFC 5952 text, `path --json`, and in the first batch exit codes, one vantage, one target,
1 and 2 replicas, a dead gateway, and budgets of 1000/100, 20/5 and 8/2. The last three repeat the same seven
scenarios. Two rounds of the last were stopped for lack of time, before their readers' records were checked.

| | 710e43c to 7091ff8 | 0459e5a | 13a6766 | 71af05d |
|---|--:|--:|--:|--:|
| rounds | 44 | 16 | 16 | 14 |
| faults | 386 | 190 | 165 | 151 |
| results lost, targets dropped, versions out of order, hangs | 0 | 0 | 0 | 0 |
| **rounds with an overrun** | **3** | 0 | 0 | **1** |
| rounds with a wrong last hop | 14 | 7 | 5 | 7 |
| rounds with false links | 8 | 4 | 4 | 3 |
| rounds under 99% link recall | 7 | 6 | 5 | 4 |
| worst link recall | 97.8% | 97.0% | 97.1% | 97.8% |
| worst path accuracy | 83.4% | 93.2% | 92.4% | 94.2% |

- **Overruns.** Each was one unlisted router that dropped 1 to 3 replies in a burst, at a peak of 42 to 67
  a second. Three were in warm rounds, and one of those came before any fault. At 71af05d it was seed 9152, warm,
  without an inventory: a core router, 3 drops at 18 s. The cause was not found. Making a warm round start as
  slowly as a cold one did not remove overruns in virtual time.
- **Last hops of loops.** One rule overrode last hops at which other prefixes ended (14 of 3,000 on
  seed 9102), and was fixed. About one target in 3,000 stayed wrong on most of these seeds.
- **False links**, up to 12 a round. All that were audited lay at per-packet balancers. Three rounds had
  false silent hops in sampled paths.
- **Faults cost links**, not only time: mostly parallel links and the way back in loops.
- One target was `no_vantage` while agents were alive. 71af05d gives such targets another reason.
- Listed routers of 8/2 were used at about 15% of their rate: 397 s for 300 prefixes, against 40 s.
- With an `address` column, about two thirds of all hop results were toward nearby addresses. Last
  hops did use the named one.

Two alarms were the checker's own. Equal rows in `hops.parquet` are repeated probes with the same round trip to the
microsecond. And a kill of the whole command after it has delivered a map rightly makes the rerun start the next round.
