# Against other tools

**This measures the first planner, which is gone. It was not repeated with the present one, so it has left the manual.**

On `medium` (60 vantages, 100,000 prefixes, 8,000 routers at 100 replies a second), a cold hopfleet
round finds the same share of links as the best other strategy 15 to 47 times sooner, with 11 to 14
times fewer probes. A warm one is 12 to 31 times sooner than Diamond-Miner with Zeph, with 3 to 6 times fewer.

All but the last section is in **virtual time**. Tools were tuned on seed 1 and run once on each of
the seeds 201 to 203. hopfleet is commit `9a5cee1`, with the inventory. Seed 201 was once used to find its faults.

![Link recall against probes and against round time](comparison.png)

Each line is one seed.

## At equal recall, with no router overrun

The recall compared is 99%, or the other tool's best. Other tools were stopped at 99% or at 30M
probes. Cold, only Doubletree on seed 202 reached 99%. Cells give the median and the range.

| tool | recall, % | probes, M | seconds | times hopfleet's probes | times as long |
|---|---|---|---|---|---|
| hopfleet | 99.0 | 2.1 (1.9 to 2.4) | 122 (88 to 189) | | |
| Doubletree | 98.5 to 99.0 | 29.6 (20.3 to 29.8) | 2,591 (2,254 to 5,331) | 12.7 (10.8 to 14.1) | 25.5 (15.6 to 46.7) |
| Diamond-Miner | 98.6 to 98.8 | 29.9 | 4,469 (3,705 to 6,847) | 14.4 (12.6 to 16.1) | 53.0 (21.7 to 63.7) |
| Ark | 98.3 to 98.7 | 29.9 | 5,845 (4,388 to 9,277) | 14.5 (12.8 to 16.3) | 71.1 (27.7 to 89.4) |
| Yarrp | 98.2 to 98.6 | 29.9 | 4,142 (3,507 to 6,426) | 14.4 (12.9 to 16.4) | 50.6 (22.7 to 61.9) |
| hopfleet, warm | 99.0 | 1.1 (0.8 to 1.2) | 62 (48 to 71) | | |
| Diamond-Miner with Zeph, third cycle | 99.0 | 3.4 (3.3 to 5.1) | 1,481 (859 to 1,533) | 3.0 (2.8 to 6.2) | 24.6 (12.2 to 30.7) |

Zeph traces only the pairs that covered the last cycle's links, starting from a first cycle of 30M probes.

hopfleet has no mode without paths. Its curve is that of a whole round's batches in order, so it
includes what paths, last hops, aliases and the confirming of links cost until then. A whole round
takes two to four times as long as its first 99% of links. These passed every gate:

| seed | probes, cold and warm | seconds | link recall, % | paths, % |
|---|---|---|---|---|
| 201 | 2.45M, 1.84M | 348, 236 | 99.54, 99.55 | 95.6, 96.6 |
| 202 | 2.02M, 1.51M | 281, 174 | 99.55, 99.66 | 97.8, 97.6 |
| 203 | 2.25M, 1.63M | 325, 224 | 99.31, 99.38 | 97.3, 97.5 |

## At their usual rates

Seed 201, 30M probes each. A dropped reply reads as a silent hop.

| tool | probes a second | seconds | routers overrun | replies dropped | recall | recall at the safe rate |
|---|---|---|---|---|---|---|
| Ark | 100 for each vantage | 5,000 | 0 | 0 | 98.32% | 98.32% |
| Doubletree | 100 for each vantage | 5,000 | 0 | 0 | 98.49% | 98.49% |
| Yarrp | 100,000 in all | 300 | 1,205 | 20% | 97.35% | 98.23% |
| Diamond-Miner | 100,000 in all | 300 | 1,416 | 19% | 97.55% | 98.64% |

## Method

The other tools here are our models of their strategies, in `bench/baselines`, and not their code.
Each passes over all prefixes again and again, from a new vantage each time.

| tool | strategy | settings |
|---|---|---|
| Ark | whole Paris traces to a random address | one try a hop, gap limit 3 |
| Yarrp | (target, hop) pairs in random order, with fill mode | hops 1 to 12, 10,000 targets a sweep |
| Doubletree | forward to the prefix's stop set, backward to the vantage's | start at a random hop from 14 to 22 |
| Diamond-Miner | a sweep, then up to 10 rounds of MDA with evidence pooled by interface | 1 first flow, 95%, 20,000 pairs a sweep |
| with Zeph | first the pairs that cover the last cycle's links, and 10% at random | |

They have a global rate and no budget for each router. So each is rehearsed against routers that
answer everything, and given the fastest even rate, to 2%, at which those requests overrun no
router. `tests/lab/test_baselines.py` checks such rates against the emulator's buckets.

This favours them. The rate is known beforehand, and Yarrp and Diamond-Miner get a new one for every
sweep. They never wait for a reply or a timeout, share stop sets without delay, confirm no link,
and are stopped the moment that they reach 99%. hopfleet runs in the [simulator](../../docs/internals/testing.md), with
round trips, leases and retries.

```sh
python -m bench.baselines hopfleet doubletree ark yarrp zeph --out curves   # 5 to 20 min a run
python -m bench.baselines ark yarrp doubletree diamond-miner --usual-rate --seeds 201 --out curves
python -m bench.baselines.report curves --plot journal/testing/comparison.png
```

`leased-doubletree` runs textbook Doubletree inside hopfleet's shards, under their leases.

## Real scamper

One unmodified scamper (20211212, `trace -P udp-paris`) for each of the 12 vantages of `small`, seed
201, traces all 3,000 prefixes through the emulator's TAP devices. This is **real time**, one run
each, on a 32-core AMD EPYC shared with other work, with an earlier planner (recorded in commit `176bab3`).

| tool | seconds | probes | link recall | routers overrun | false silent hops |
|---|---|---|---|---|---|
| scamper, 100 probes a second each | 758 | 790,482 | 98.24% | 0 | 3 |
| scamper, 1,000 a second each | 139 | 840,024 | 97.39% | 61 | 36,596 |
| hopfleet | 58 | 76,738 | 97.55% | 0 | 0 |

scamper's false silent hops are blanks before a trace's last reply, at hops where every router
answers, over all 36,000 traces. hopfleet's are [the audit's](../../docs/reference/emulator.md#the-audit). On this seed
hopfleet misses the 99% gate, and finds fewer links than the slower scampers.

```sh
sudo unshare --net python -m bench.baselines.scamper --pps 100
python bench/round.py --size small --seed 201
```
