# An independent check of the promises

The checkers in `lab/faults` were written with the system, and may share its blind spots. So a second
recorder and checker was written apart from it, as a black box around `hopfleet map`. It uses only
the emulator, its counters and its truth. A third, written afresh, checked 43ca9d0. Neither is in the
repository.

**At 43ca9d0, promises 1, 3, 4 and 5 held under 1,903 faults. Promise 2, on budgets, was broken on two
networks, and needs no fault to break.**

## The batch at 43ca9d0

Leases were by now pushed, and a successor resumed more state. Every run was on loopback inside one
8-core AMD EPYC virtual machine: three `small` runs at a time, or one `medium`. No run was void.

### Under faults

35 `small` networks (seeds 9301 to 9335), cold and then warm on an evolved network and the same
`--state`. Both control stores, 1 to 3 shards, 3 and 5 replicas, with and without an inventory. One
network had budgets of 25/5.

A fault came every 1.5 to 7 s on average for the first 75 to 150 s of a round, and once more when the
builder appeared. Each struck a minority of one role in `processes.json`, or its only process. Faults in
different roles overlapped. There were no partitions, and no old copies of disks.

| faults | |
|---|---|
| by kind | 1,075 SIGKILL, 736 SIGSTOP of 0.3 to 12 s, 75 removals of `data_dir` (45 of a coordinator's), 17 kills of the whole command with a rerun |
| by role | 606 agent, 460 shard, 337 coordinator, 153 keeper, 112 control store, 106 fork server, 92 API, 20 builder |
| by phase | 1,827 before the builder started, 76 after |

| check | evidence in 70 rounds | failures |
|---|---|--:|
| 1. every receipt is a row of `hops.parquet`, as many times | 5,656,111 receipts | 0 |
| 2. no router drops a reply or exceeds its rate | the routers' counters | **1 round** |
| 3. each target has one row, with a reply toward its prefix or a reason | all were traced | 0 |
| 4. three readers get no older version, nor a manifest other than the delivered one; a map holds no rows of the round before, and no link to an address that did not answer | 185,108 manifests, 192,523 404s before the first map, 2,536 503s | 0 |
| 5. tight budgets only delay | 2 rounds at 25/5: 180 and 184 s, peak 80% | 0 |
| hangs, tracebacks, processes that outlive a killed command | at most 6.1 s without a fault or a receipt | 0 |

`hopfleet audit` failed 12 of the 70 maps. None had a false link or a false gap, apart from 8 to 26
links at per-packet balancers in 6 maps. One map had one wrong last hop, which the gate allows.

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
showed otherwise:

| cold rounds on seed 9328 | overrun | highest peak | most drops |
|---|--:|--:|--:|
| 2 shards, etcd, the same schedule of faults | 6 of 9 | 125 | 20 |
| 2 shards, etcd, no fault while probing | 3 of 9 | 122 | 53 |
| `hopfleet demo --seed 9328 -- --shards 2` | 4 of 9 | 132 | 47 |
| `hopfleet demo --seed 9328 -- --shards 1` | 0 of 9 | 81 | 0 |

It is the same router each time. Its interfaces may be split among several budget identities, but that
was not verified.

### Faults cost answers too

Nine seeds with a poor map were run again, cold and warm, with no fault while probing.

- The five with false silent hops, 9328 aside, then had none. Seed 9328 had 9 to 22 in 7 of its 9
  repeats with faults, and 1 to 4 in 3 of the 9 without.
- The worst path accuracy under faults, 91.0% on 9321 warm, became 99.2%.
- Low recall is not due to faults alone. Without them, 9333 warm had 98.9%, and 9303 warm had 97.4%,
  with 91.4% of paths right.

### Fresh seeds on `medium`

`hopfleet demo --json --size medium --rounds 2 --seed N`, in real time, each run once.

| seed | options |
|---|---|
| 601, 603 | none |
| 602, 604 | `--no-inventory` |
| 605 | `--set silent_hot_spots=true` |
| 606 | `--set loss=0.01 --set link_failures=1` |
| 607 | `--faults --fault-every 30 --control etcd`: 7 and 11 faults, and all five of its own checks passed |
| 608 | `--set agents=200 --set core_routers=20 --set prefixes=20000` |

False silent hops are given as those that the gate counts, then those in wrong paths. All were in
sampled paths, none in `links.parquet`. Up to 152 false links a round at per-packet balancers count apart.

| round | seconds | probes | hottest router | peak | overruns | last hops | link recall | false links | false silent | paths | lag, ms | gates missed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 601 cold | 334 | 2,161,992 | 5,056 | 69% | 0 | 100.000% | 99.52% | 0 | 1, 4 | 98.56% | 25 | false silent hops |
| 601 warm | 295 | 1,917,710 | 4,928 | 63% | 0 | 99.999% | 99.53% | 0 | 0, 8 | 98.28% | 143 |  |
| 602 cold | 282 | 2,129,305 | 5,858 | 64% | 0 | 99.986% | 99.53% | 0 | 0, 10 | 97.88% | 17 |  |
| 602 warm | 300 | 1,925,717 | 6,245 | 67% | 0 | 99.991% | 99.60% | 0 | 2, 19 | 97.31% | 29 | false silent hops |
| 603 cold | 273 | 2,099,835 | 7,636 | 67% | 0 | 100.000% | 99.69% | 0 | 0, 10 | 98.14% | 15 |  |
| 603 warm | 279 | 1,898,895 | 7,199 | 68% | 0 | 100.000% | 99.58% | 0 | 0, 13 | 96.91% | 12 |  |
| 604 cold | 305 | 2,134,687 | 5,995 | 75% | 0 | 99.994% | 99.64% | 0 | 0, 6 | 98.70% | 14 |  |
| 604 warm | 257 | 1,922,711 | 5,778 | 84% | 0 | 99.992% | 99.62% | 0 | 1, 9 | 98.66% | 155 | false silent hops |
| 605 cold | 351 | 2,252,872 | 8,322 | 76% | 0 | 99.997% | 99.56% | 0 | 0, 6 | 98.26% | 20 |  |
| 605 warm | 308 | 2,000,235 | 8,540 | 105% | 1 | 99.997% | 99.59% | 0 | 0, 5 | 97.89% | 37 | overruns |
| 606 cold | 357 | 2,176,106 | 4,163 | 63% | 0 | 99.991% | 99.58% | 0 | 0, 11 | 97.86% | 26 |  |
| 606 warm | 337 | 1,988,944 | 7,049 | 65% | 0 | 99.996% | 99.63% | 0 | 0, 17 | 97.73% | 72 |  |
| 607 cold | 212 | 2,141,616 | 4,481 | 64% | 0 | 99.994% | 99.69% | 0 | 0, 12 | 97.30% | 15 |  |
| 607 warm | 366 | 2,099,171 | 4,856 | 71% | 0 | 99.993% | 99.46% | 0 | 0, 15 | 97.68% | 34 |  |
| 608 cold | 705 | 2,387,943 | 14,579 | 67% | 0 | 99.990% | 99.67% | 0 | 0, 12 | 97.53% | 12 |  |
| 608 warm | 947 | 2,345,330 | 14,307 | 61% | 0 | 99.995% | 99.58% | 0 | 0, 4 | 96.95% | 19 |  |

The overrun on 605 was a known router with 11 interfaces, asked 105 times in one second at 124 s. It
dropped nothing.

## Earlier batches

Real processes on loopback and `small` networks (seeds from 9101), cold and then warm on an evolved
network. Both control stores, 1 and 2 shards, 3 and 5 replicas.

- **Faults:** SIGKILL, SIGSTOP (0.3 to 12 s, or for good) and removal of `data_dir`, on the pids in
  `processes.json`, a minority at a time; SIGKILL of the whole command and a rerun on its state; and
  faults timed to the building of the map. No partitions.
- **Promises:** (1) every receipt is a row of `hops.parquet`; (2) no router, known or not, drops a
  reply or exceeds its rate; (3) each target has one row, with a reply or a reason; (4) two readers
  never get an older version, or a manifest other than the delivered one; (5) tight budgets only delay.
- **Answers:** last hops, links, gaps, aliases and 1,500 paths a round, against the truth.
- **Interfaces:** columns, RFC 5952 text, order and form of `path --json`, 404 before the first map,
  `processes.json`, no process left behind. Before the last three batches also: exit codes, one
  vantage, one target, 1 and 2 replicas, a dead gateway, and budgets of 1000/100, 20/5 and 8/2.

### Results

A fault is one process struck. The last three batches repeat the same seven scenarios. Two rounds
of the last were stopped for lack of time, before their readers' records were checked.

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

### What failed

- **Budgets are not always kept.** Each overrun was one unlisted router that dropped 1 to 3 replies
  in a burst, at a peak of 42 to 67 a second. Three were in warm rounds, where the router counts as
  known, and one of those came before any fault. At 71af05d it was seed 9152, warm, without an
  inventory: a core router, 3 drops at 18 s. The cause is not known. Making a warm round start as
  slowly as a cold one did not remove overruns in virtual time.
- **Last hops of loops.** One rule overrode last hops at which other prefixes ended (14 of 3,000 on
  seed 9102), and was fixed. About one target in 3,000 is still wrong on most of these seeds.
- **False links**, up to 12 a round, reach `links.parquet`. All that were audited lay at per-packet
  balancers. The project's audit also found false silent hops in sampled paths of three rounds.
- **Faults cost links**, not only time: mostly parallel links and the way back in loops.
- One target was `no_vantage` while agents were alive. 71af05d gives such targets another reason.
- Listed routers of 8/2 are used at about 15% of their rate: 397 s for 300 prefixes, against 40 s.
- With an `address` column, about two thirds of all hop results are toward nearby addresses. Last
  hops do use the named one.

### Alarms that were the checker's own

- Equal rows in `hops.parquet` are repeated probes with the same round trip to the microsecond. In two
  batches 11 pairs were equal, against 13 to 18 at each distance of 1 to 5 µs either way.
- At 71af05d one kill of the whole command came after it had delivered map 3, so the rerun rightly
  made map 4. The checker reported a wrong version and missing receipts; all are in maps 3 and 4.
