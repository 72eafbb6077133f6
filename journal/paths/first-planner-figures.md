# Figures of the first planner

These stood in the manual at aa2a0c9. The audit then allowed 90% of paths, counted false links at per-packet balancers apart, and did not score branches.

A round's time counts only if it passes every [gate](../../docs/reference/emulator.md): no router overrun, 99.9% of last
hops, 99% of links, no false link or false silent hop, and 90% of paths. Not every round does.

All figures are from real processes unless marked, with routers at 100 replies a second, on AMD EPYC
virtual machines. No seed of a real round in the tables had been tuned on, and each ran once. A cell with two figures
gives the cold round, then the warm one.

## `medium`

60 agents, 100,000 prefixes and 8,000 routers. No router's budget allows less than about 10 s.
`hopfleet demo --size medium --rounds 2 --seed N -- --shards 4`, at commit 7e964f7, on machines of 8 cores
whose speeds differ by up to a factor of 2:

| seed | inventory | seconds | link recall, % | paths, % |
|---|---|--:|--:|--:|
| 12400 | yes | 287, 192 | 99.46, 99.51 | 97.2, 97.5 |
| 12401 | yes | 330, 205 | 99.42, 99.50 | 97.3, 95.3 |
| 12402 | yes | 254, 200 | 99.51, 99.58 | 96.8, 96.3 |
| 12403 | yes | 256, 217 | 99.65, 99.45 | 97.6, 97.5 |
| 12404 | yes | 522, 434 | 99.55, 99.50 | 96.1, 95.9 |
| 12410 | no | 246, 175 | 99.58, 99.65 | 97.6, 97.8 |
| 12411 | no | 258, 212 | 99.63, 99.63 | 97.0, 96.5 |
| 12412 | no | 596, 283 | 99.49, 99.63 | 97.2, 97.2 |
| 12413 | no | 403, 265 | 99.56, 99.63 | 97.4, 97.1 |

Sixteen of the 18 rounds passed every gate. Seed 12402 had two false silent hops cold, and one warm. Cold rounds sent 2.0M to 2.3M probes, and warm ones 1.5M to 1.6M.
No router was asked for more than 76% of its rate. Last hops were at least 99.99% right. A round takes 970 to 2,320 CPU seconds, and at most 3.1 GB.

On 24 agents and 8,000 prefixes, a round takes 58 to 68 s where leased textbook Doubletree takes
198 to 205 s and misses three gates ([three runs each](../speed/baseline.md)).
[Other tools](../testing/comparison.md) and [rounds with faults](../../docs/concepts/promises.md) have their own pages.

## Other networks

The same command, with these changes. Ranges are over the seeds.

| network | commit | seeds | seconds | link recall, % | paths, % | rounds that missed a gate |
|---|---|---|--:|--:|--:|---|
| `silent_hot_spots=true` | 7e964f7 | 12420-12423 | 226-258, 189-220 | 99.3-99.7 | 94.4-97.4 | 0 of 8 |
| the same | 686c17c | 12120-12124 | 239-523, 156-506 | 99.3-99.7 | 95.8-97.5 | 1 of 10: an overrun |
| none; half without the inventory | 686c17c | 12100-12104, 12110-12114 | 233-380, 155-351 | 99.4-99.7 | 95.0-98.3 | 3 of 20: an overrun, and twice a false silent hop |
| 600 agents and 20 core routers †; two without the inventory | 686c17c | 12130-12134 | 319-474, 212-351 | 99.3-99.9 | 92.5-96.9 | 0 of 10 |
| `loss=0.01 link_failures=1 tight_budgets=0.05 tight_listed=true`; cold | fc8f64b | 8650-8654 | 2,743-4,100; two were stopped after 74 minutes | 99.5-99.7 | 96.5-97.9 | 0 of the 3 that ended |

At commit 9a5cee1:

| network | seeds | seconds | link recall, % | paths, % | rounds that missed a gate |
|---|---|--:|--:|--:|---|
| `core_routers=12` | 5061 | 428, 280 | 99.4 | 97.6, 97.9 | 0 of 2 |
| `routing_classes=3` | 5062 | 652, 386 | 99.6 | 93.5, 92.2 | 0 of 2 |
| `--no-asn` | 5060 | 442, 327 | 99.6 | 95.0, 96.5 | cold: 1 overrun, at a hub in pieces. That commit has no [hosts](../../docs/concepts/aliases.md) |
| `loss=0.01 link_failures=1` | 5063 | 379, 257 | 99.6 | 96.5, 96.0 | 0 of 2 |
| `small` with `--rough`; cold | 5055-5059 | 111-221 | 99.2-100 | 78.8-95.4 | all: 9 to 22 routers overrun, 3 to 20 false links |

† `agents=600 core_routers=20 prefixes=8000 routers=2000 origins=100 transits=60 exchanges=4`, with 2 shards.
Other seeds with `--rough` had as few as 67% of paths right, and up to 73 false links.

## `meridian`

600 agents, 2 million prefixes and 80,000 routers; the floor is 200 s. `hopfleet demo --size meridian --seed 506` has run twice on 32 cores,
with 12 shards and other work beside it. **Both passed every gate, in 75 and 83 minutes against a target of 60.** The second had a busy host, and its first
10M probes took 5 minutes longer.

| | fc8f64b | 686c17c |
|---|--:|--:|
| seconds; times the floor | 4,492; 22 | 4,964; 25 |
| probes; the target is 60M | 60.6M | 61.3M |
| routers overrun; highest peak | 0; 73% of a rate | 0; 94% |
| last hops; link recall; paths right | 99.997%; 99.51%; 97.3% | 99.996%; 99.47%; 97.2% |
| false links; false silent hops; false links at per-packet balancers | 0; 0; 299 | 0; 0; 303 |
| requests at the hottest router; its share of the budget | 134,606; 30% | 142,565; 29% |
| CPU seconds: shards, agents, emulator, all else | 32,500, 29,800, 10,500, 3,400 | 34,200, 33,900, 11,200, 3,700 |
| memory at most | 42 GB | 42 GB |
| from the last probes to the published map; the target is 60 s | about 80 s | about 85 s |

The round waits for budget at a few core routers, and for the last ten minutes at one. Two rounds of earlier commits, on other seeds, were stopped unfinished after 71 and 75 minutes.
A warm round (13fdc06, on a busy machine) was stopped at its target of 20 minutes, with 23M probes sent and half its work done by the fleet's estimate.
With budgets lifted, `python -m bench.shards` gives 12,000 to 14,000 probes a
second on one shard, and 47,000 to 58,000 on four.

## What is missed

**Overruns.** The target is none. The [budget](../../docs/budget.md) holds only by probability for most probes, and a lower `--share` leaves more room.
At 686c17c, two real rounds in the table above dropped 2 and 3 replies, each at a router of three interfaces. That commit gave some routers their full pace sooner, which may be
the cause. No real round at fc8f64b, 88fb2f6 or 7e964f7 had an overrun. In the simulator, at 88fb2f6 and just before:

| where | what |
|---|---|
| four networks that hosts were tuned on, where an unlisted hub answers from its egress and stays in [pieces](../../docs/concepts/aliases.md) | no overrun in 34 rounds, but peaks of up to 92% |
| 1 of 56 rounds with four times the per-packet balancers | 2 drops in one burst, cause unknown |
| `medium` seed 41 on one shard, without its inventory | drops in a burst, with no router above 73% in any second |

**Use of the budget.** The targets are 25% cold and 40% warm. While the router with the most replies also had the longest queue, of over 200 probes, it answered
at 20 to 38% of its rate in cold rounds at 7e964f7, and 28 to 46% in warm ones. Rounds count if that lasted 15 s.

**False silent hops.** A wrongly inferred path may pass a silent router at a hop where the real one answers. That happens 1 to 38
times in 10,000 paths in the tables' rounds at 686c17c and 7e964f7, up to 110 times with frequent faults, and up to 273 times on harder networks. The gate counts only those between two right hops, and false gaps.

**Link recall** on `small`, where ten links are 1%, misses the gate in about one round of 20 with faults (at 88fb2f6).

**Slow tails.** Some `medium` rounds end slowly. Of 14 without faults (seeds 13101 to 13106 and 13301 to 13306), two spent 138 and 191 s on their last 3% of probes, and the others 34 to 79 s.
In one, spot checks waited at a few routers that answered only 3 to 16 times a second.

**Per-packet balancers** with branches of unequal length are the worst case. On a busy path they cost up to
3 points of recall and 15 of path accuracy (simulated). One at a vantage's first hop left `medium` seed 8501 with 98.5% of its links.
They also leave false links in `links.parquet`, up to 531 in a `medium` round, which the audit counts apart, and now and then a false gap.

**Aliases.** In the first table's rounds, published pairs were at least 99.99% right. They covered at least 99.8% of the pairs on routers that give
a signal, and 47 to 60% of all pairs. Two warm rounds of the second table missed 99.9%, with 99.82% and 99.85%.

**More shards** ask hot routers more. On two simulated `medium` networks (seeds 7100 and 7101), 4 shards sent 1% and 8% more probes
than one, and 16 sent 10% and 16% more, with about twice the load on the hottest router.

**Tight budgets** are used at about a third of the allowed share, and 5% of routers at 10 a second make a `medium` round at least ten times as long. Unlisted ones are overrun until they are noticed. With a default
burst of 2, surprises overrun routers.

## Promises and faults

A checker written apart from the system ran on `medium` cut to 25,000 prefixes. All five promises held, every map passed every gate,
and no router was asked for more than 74% of its rate, or 90% in a `small` round under overload. [Its record](../testing/independent-check.md) has the method.

| where | commit | rounds | faults |
|---|---|--:|--:|
| one machine | fa9a796 | 21 | 716 |
| five replicas on separate machines, with partitions, power loss, stepped clocks, slow disks and replaced machines | 686c17c | 12 | 154 |

### Failover

`python -m bench.failover --shards 4 --control etcd --seed 13400` kills or freezes a coordinator 20 times, at the
peak of a `medium` round, at commit fa9a796 on 10 cores of a busy AMD EPYC virtual machine.

| seconds | median | 99th percentile | most |
|---|--:|--:|--:|
| until a second has 90% of the rate before the fault; the goal is 10 | 7.6 | | 9.8 |
| from an agent's having a result until it hears that it is saved, with those faults | 0.25 | 3.60 | 5.27 |
| the same without faults | 0.26 | 0.47 | 0.87 |

The rate does not always stay there: in 12 tries, a later second (of the 14 watched) had 70% to 89%. No router was overrun.

### What faults cost

`hopfleet demo --size medium --seed N --control etcd -- --shards 4`, without and with `--faults --fault-every 30`, once each at commit 1404a47,
four rounds at a time on 32 cores. The goals are 1.3 times as long and 2% more probes. **All six seeds met both, and passed every gate.**

| seed | faults | shards taken over | seconds | more probes | link recall, % | paths, % |
|---|--:|--:|--:|--:|--:|--:|
| 13301 | 10 | 5 | 333, 334 | 0.9% | 99.37, 99.30 | 97.4, 97.6 |
| 13302 | 9 | 4 | 325, 372 | -0.3% | 99.64, 99.54 | 97.8, 97.4 |
| 13303 | 11 | 6 | 470, 371 | -1.5% | 99.34, 99.26 | 97.1, 96.6 |
| 13304 | 11 | 10 | 405, 425 | -0.8% | 99.44, 99.50 | 97.9, 96.9 |
| 13305 | 12 | 7 | 396, 398 | 0.3% | 99.43, 99.41 | 97.2, 97.2 |
| 13306 | 12 | 6 | 362, 395 | 1.0% | 99.44, 99.51 | 97.4, 97.4 |

Rounds without faults differ too: by 0.3% and 1% of their probes on two seeds, and a slow tail can add 3%. So a single pair can miss: two seeds that the takeover was tuned on had 2.2% and 0.7%.
[A successor repeats some probes](../../docs/internals/architecture.md#processes).
