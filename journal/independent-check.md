# An independent check of the promises

The checkers in `lab/faults` were written with the system, and may share its blind spots. So recorders
and checkers were written apart from it, as black boxes around `hopfleet map`. They use only the
emulator, its counters and its truth. 43ca9d0 and 9a5cee1 each got a new one. None is in the repository.

**At df61c2d, promise 2 was broken in 1 of 76 rounds under 2,490 faults: a known router was asked for 111% of
its rate. The other four promises held. Two more `small` maps missed a gate, on false silent hops.**
At 9a5cee1, all five had held in 102 rounds under 3,204 faults, and five `small` maps missed a gate.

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
