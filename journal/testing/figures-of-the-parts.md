# Figures of the parts

The manual once gave measured figures on each part's page. They aged at different speeds, and a reader could not tell which still held.
Now only [the performance page](../../docs/performance.md) has figures. These are the others, with their methods, as the manual of 8ddf2881 had them.
Most were measured on earlier commits than that. The same commit's `docs/` spells out the planner's and the budget's rules, which are now left to the code.

## Agents and relays

`python -m bench.agent` runs real agents, three relays and shards that only lease at random, against
gateways that answer at once. These runs were on a 32-core AMD EPYC virtual machine with CPython 3.11,
which other work kept full (load 34 to 102).

| | 600 agents, 14 shards (three runs) | `--agents 60 --shards 4 --rate 200` (one) |
|---|---|---|
| probes a second | 48,000 | 12,000 |
| CPU a probe in agents | 134, 129, 110 µs | 183 µs |
| in relays | 23, 21, 14 µs | 39 µs |
| in shards, with the benchmark's own leasing | 33, 32, 25 µs | 34 µs |
| from a lease to its result, median | 207, 223, 408 ms | 64 ms |
| 99th percentile | 308, 513, 752 ms | 86 ms |
| slots missed | 0.2%, 2.7%, 5.0% | none |
| until every shard has every agent | 4.1, 5.7, 5.4 s | 0.7 s |
| an agent's resident memory | 47 MB | 47 MB |

The later runs were on the fuller machine. Forked agents, as under `hopfleet map`, share most of
their memory: each had 8 MB or less of its own.

`tests/agent/test_linux_routers.py` maps Linux routers in network namespaces, with ECMP and an
nftables limit of 100 errors a second. It checks that the map equals the wiring and that no router
dropped a reply. It needs root, and is skipped without it.

## TLS and calls

`python bench/rpc.py`: three runs on loopback with 600 connections, on a shared AMD EPYC virtual
machine with Python 3.11 and OpenSSL 3.0.

| | |
|---|---|
| credentials for 600 agents | 0.34-0.41 s |
| a new connection, at the server | 4.3-4.5 ms of CPU, 87-89 KiB |
| a call that trades 10 results for 10 probes, at the server | 58-61 µs of CPU |
| calls of 8 MiB | 227-228 MB/s |

## The result store and the builder

`python bench/store.py`: three replica processes and 16 shards, with TLS and fsync on one virtual
disk, on a 32-core AMD EPYC machine that was busy with other work. Each batch has 4,000 synthetic
hop results. One run each; the second column adds `--every 0 --seconds 15`.

| | four batches a second from each shard | as fast as they can |
|---|---|---|
| results saved a second | 256,000 | 2,700,000 |
| time to save: median, 99th percentile, worst | 7, 24, 36 ms | 23, 37, 63 ms |
| batches on disk | 150 MiB | 1,186 MiB |
| take a shard over | 0.02 s | 0.04 s |
| seal, then decode every batch | 0.1 s, 0.6 s | 0.6 s, 3.7 s |
| publish a 500 MiB map | 4.0 s | 5.6 s |
| catch up on all that from an empty disk | 5.8 s | 8.0 s |
| save a job of 2M targets, then load it | 0.5 s, 0.5 s | 0.8 s, 0.4 s |

The builder sorts results on disk, and holds only the index that it is making. On the saved batches of real `meridian` rounds, with 16 threads on a busy machine, once each:

| results | seconds | CPU seconds | of those, on one core | peak memory |
|---|--:|--:|--:|--:|
| 57M, of an unfinished warm round | 63 | 209 | 17 | 7.3 GB |
| 111M, a whole cold round | 169 | 406 | 38 | 12.3 GB |

**The target of 30 s is missed.** No larger round was built; [by extrapolation](../speed/streaming-builder.md), 6M prefixes need 16 to 20 GB. `python -m bench.publishing --prefixes N --vantages N` times the same steps on synthetic findings.

## etcd

`python -m bench.etcd_failover`: three members on loopback, 10 trials, on a shared 32-core AMD EPYC
virtual machine with a load average of 20 to 47. Heartbeats are 100 ms apart, and the election
timeout is 1 s.

| seconds | least | median | most |
|---|---|---|---|
| first write to a new cluster | 0.54 | 0.75 | 2.40 |
| first write after a restart of all members | 1.25 | 1.61 | 2.20 |
| a returning member votes again (the others have a leader) | 0.24 | 0.32 | 0.39 |
| takeover, after the holder and etcd's leader are killed together | 4.45 | 4.66 | 5.30 |
| the same, frozen | 4.38 | 4.83 | 5.20 |
| least authority that another holder had left meanwhile, killed | 1.67 | 2.40 | 2.55 |
| the same, frozen | 1.78 | 2.19 | 2.48 |

## Faults on separate machines

The figures below are from commit 099cb4a.

In one `meridian` round [on separate machines](separate-machines.md), each of these faults lasted 60 s:

| fault | all probing stopped for | 90% of the rate was back after |
|---|--:|--:|
| the leader lost power | 0 s | 66 s |
| 5% of the agents died | 0 s | no dip |
| the keeper's replica was cut off | 11 s | 30 s |

No router was overrun, and every receipt is in the map. At the 99th percentile a slot took under 0.5 s to book, and a result under 1 s to save.
The round was cancelled in its tail, so what the faults cost in all is not known. A replica that returns gets no shard back in that round.

## Reading inputs

Two million targets in random order, best and worst of three runs of `python -m bench.inputs`. They
used one core of a 32-core AMD EPYC machine that other work kept busy.

| form | seconds |
|---|---|
| list | 2.0 to 2.4 |
| pfx2as | 2.5 to 2.9 |
| CSV with `prefix` and `asn` | 2.5 to 3.2 |
| CSV with `address` too | 2.7 to 4.2 |
| list in which every /48 begins with a listed /56 | 3.9 to 5.1 |

Lines with quotes, comments or remarks are read one by one, which is slower.

## Aliases

All figures are in virtual time, from `bench/aliases.py`, with one seed a row and no inventory. *Whole* is the part of
a router's replies that fell to its largest identity, averaged over the 20 hottest routers. *Inflation* is an
identity's replies over those of its busiest router, averaged over the 20 hottest identities.

| network | seed | whole at 20-40 s | at 80-160 s | inflation at 80-160 s | most routers on one budget | pairs right | pairs found, of routers with a signal | probes an address |
|---|---|---|---|---|---|---|---|---|
| `medium` | 41 | 0.96 | 1.00 | 1.13 | 8 | all 24,650 | 99.8% | 6.8 |
| 600 agents, 20 core routers, 8,000 prefixes | 42 | 0.97 | 0.99 | 1.14 | 6 | all 8,072 | 99.9% | 7.1 |
| 1% loss | 43 | 0.97 | 0.98 | 1.01 | 5 | all 7,559 | 100% | 8.3 |
| Topology Zoo interiors | 44 | 0.99 | 0.99 | 1.11 | 8 | all 5,835 | 99.9% | 6.6 |
| no alias signals | 46 | 0.96 | 1.00 | 1.13 | 8 | none published | | 4.2 |

```
python bench/aliases.py medium --seed 41 --no-inventory
python bench/aliases.py small --seed 43 --no-inventory loss=0.01 \
    prefixes=20000 routers=2000 origins=200 transits=30 agents=40 core_routers=30 exchanges=4
```

The last two columns are from 5ea5549. Today's tests take about twice the probes, and find 95 to 98% of the pairs on `small`.
The last four rows change the second command's network as they say. Rounds on the last three end after 94 to 102 s,
so their figures at 80-160 s rest on 1,000 to 5,100 replies.

On `meridian`, from full traces alone (`python bench/aliases.py meridian --seed 45 --traces 256000`):

| traces seen | whole | least whole | inflation |
|---|---|---|---|
| up to 1,000 | 0.54 | 0.21 | 1.09 |
| 1,000 to 2,000 | 0.88 | 0.70 | 1.04 |
| 4,000 to 8,000 | 0.98 | 0.95 | 1.02 |
| 128,000 to 256,000 | 1.00 | 1.00 | 1.01 |

At most 25 routers shared a budget, against 1,241 if all predecessors of an address were taken for one router.
Resolving the 270,000 steps took 16 s of one AMD EPYC core, and no call more than 26 ms.

## The estimate

How often the intervals held the audit's figures, in virtual time:

| network | rounds | paths: held; mean width | links: held; mean width |
|---|--:|---|---|
| `small`: `plain`, `narrow`, `operators`, `crowded` | 6 | 6; 10 points | 6; 5.0 points |
| `small`: `field`, `rough` | 2 | 2; 9 points | 2; 5.3 points |

That is too few rounds to show 19 of 20, and larger networks were not measured.

`python -m bench.estimate --size SIZE --profile P --seeds N` compares both intervals with the audit.

## crossing

For 130 random routers of each of three networks with 400 prefixes, five vantages and odd routers, by the emulator's truth.
Each router was given with all of its addresses.

| pairs | of the true ones, found | of those found, true |
|---|--:|--:|
| with a branch across | 89% to 97% | 99.4% to 100% |
| with no other | 98.6% to 99.9% | 86% to 98%: the rest have a branch that the map lacks or cannot follow |

## ASes

| right on five `small` networks: `python -m bench.ases --seeds 81 82 83 84 85` | mean | worst |
|---|--:|--:|
| AS paths | 98.6% | 96.8% |
| interfaces' `router_asn` | 97.8% | 97.2% |
| ASes that are listed as neighbours, across silent hops too | 96.2% | 94.1% |

## diff

These are ten failed core links on five `small` networks, in virtual time: `python -m bench.changes --seeds 71 72 73 74 75`.
Each was the only cause that `diff` named. Of four that were then repaired (`--repair`), three were the first cause and one the third.

| pairs, by the emulator's truth | marked as changed | `unconfirmed` | called the same |
|---|--:|--:|--:|
| 57,004 changed | 98.9%; at worst 97.0% | 0.05% | 1.0% |
| 302,996 unchanged | 0.05% | 0.34%; with the marked ones, at worst 0.85% | 99.6% |

## Commands

Seconds from a new process, on two cores of a busy AMD EPYC machine: `python -m bench.reading --maps OLD NEW --work DIR --traces`.
Each is the slowest of three runs, or one run where marked †. The first two maps are of simulated rounds, and the third is synthetic. No whole `meridian` map was timed.
On one with paths for 62% of its pairs, and 12 busy cores, a million pairs took 20 s, an exact `crossing` of a hub 97 s, `diff` with itself 23 s, and the export of paths 191 s.

| prefixes, vantages | 3,000, 12 | 30,000, 60 | 500,000, 600 |
|---|--:|--:|--:|
| distinct paths, about | 30,000 | 410,000 | 76 million |
| `path`, `router`, `unfinished`, `unseen` | 0.7 | 0.7 | 0.7 |
| `path --pairs`, a million † | 12 | 17 | 10 |
| `crossing` | 0.7 | 1.9 | 3.1 |
| `crossing --exact`, the busiest router † | 0.7 | 2.1 | 115 |
| the same for a last hop † | 0.5 | 0.9 | 31 |
| `diff`; the second map with itself | 3.7 | 5.0 | 8.4 |
| `export`: `csv` of links, `graphml`, `itdk` † | 0.5 | 0.6 | 1.7 |
| `export`: `atlas`, `scamper` † | 1.2 | 2.1 | |
| `export`: `paths` † | 0.9 | 3.4 | |

`path --pairs`, exact counts and the export of paths use all cores. The first spends about 3 s on one core to read a million pairs.
The export takes a core 11 to 18 µs for each distinct path, and writes 17 to 26 bytes.

## The API

This is one run of `python -m bench.serving OLD NEW`, on the two synthetic `meridian` maps that
`bench.reading` makes, on a 32-core AMD EPYC machine that other work kept half busy.

| question | time |
|---|---|
| path, median and 99th percentile | 8.2 and 12 ms |
| the same while new diffs and crossings run without a pause | 12 and 43 ms |
| neighbourhood, unfinished, unseen | 13 to 64 ms |
| crossing a first, middle or last router, or a link | 0.9 to 2.7 s |
| downloading a map | 2.3 s |

A diff and a history read all replies of their maps. On synthetic maps of 500,000 prefixes and two busy cores, a diff takes 8 s, and a history 5 s for each two maps.
