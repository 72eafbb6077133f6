# Where a full-size round's time goes

## Question

Every `meridian` round so far shared 16 to 32 cores with other work, so each mixed two causes: too little CPU, and waiting.
The fleet wants over 1,500 core-minutes, and on one machine the agents, the emulator and the shards take cores from each other.

With a core for every shard and for the keeper, how long does a cold round of 66c9476b take, and what holds it in each phase?

The smallest fleet that answers that has three replicas, three workers, an emulator and two machines for 600 agents, with 8 cores each.

## The run

`python -m bench.machines prepare --size meridian --seed 810101 --set refusing_unused=0.5 --rounds 1 --shards 18 --emulators 6`, read with `python -m bench.timeline`. It ran once, on nine AMD EPYC virtual machines 2 ms apart.

**It did not end, and it is void.** Other tenants took up to 60% of the emulator's and the agents' cores, and the emulator fell 3.3 s behind. Those stalls gave 383 routers false limits, so it was cancelled after 59 minutes at 56%, with 97M probes.
Its counters were read once in mid-round. They showed 31 overrun routers. The 25 that were looked at had dropped 1 to 11 replies each, eleven of them in the same second. On a void run that proves nothing either way.

| | minutes | how it is counted |
|---|--:|---|
| this round, to 56% | 59 | and 6.0 more to publish |
| the limit of any system | 3.3 | 20,000 prefixes behind one last hop, at 100 replies a second |
| at the default share | 6.7 | the same at 50 |
| for the probes that it sent: hubs | 28 | the hottest core router's 83,500 replies, at 50 a second |
| for the probes that it sent: cores | 21 | 1,500 core-minutes without the emulator, over 72 cores |

No phase ended, so the table has the marks that shards did reach. There are 17 that trace, and one for aliases.

| phase | half of the shards, min | 90% | the last | why it was last |
|---|--:|--:|--:|---|
| half of a shard's last hops | 8.3 | 19.4 | 30.3 | probably the largest last hops: a few routers hold all of such a shard's census |
| three quarters of them | 24.0 | 43.9 | 51.8 | the same. Last hops of 9,041, 8,077 and 3,905 prefixes were held to 3 to 8 replies a second by false limits |
| all last hops; trees | | | | not reached. Shards stood at 54 to 70% |
| alias probes | | | 54 | one shard sends them all, and follows the others |
| publishing | | | 6.0 | one builder: 1,147 CPU seconds, 7.8 GB |

| one request | typical | slowest 1% |
|---|--:|--:|
| a shard's booking at the keeper | 25 to 50 ms | over 0.5 s |
| a probe's round trip, in walks | 74 ms | over 0.48 s |
| saving a result | 0.5 to 1 s | about 1 s |
| a link's way to the other shards | 0.75 to 1 s | 1.5 to 2 s |

Per cent of the machines' cores over those 58 minutes. Sending is the kernel's time, which includes the machines' own tunnels. No machine sent over 21 MB a second.

| machines | computing | sending | disk | taken by other tenants | idle | idle for what |
|---|--:|--:|--:|--:|--:|---|
| 3 workers | 53 to 80 | 7 to 9 | 0 | 4 to 20 | 7 to 35 | two had a process for each core, and the third had two cores spare |
| 2 with 300 agents each | 26 to 27 | 15 to 19 | 0 | 27 to 34 | 20 to 32 | slots. An agent was ready without a core for a tenth of the time |
| 3 replicas | 7 to 10 | 7 to 11 | under 1 | 8 to 21 | 59 to 78 | batches |
| the emulator | 14 | 10 | 0 | 41 | 36 | packets |

| processes | core-minutes | of a core each | µs a probe | peak memory |
|---|--:|--:|--:|--:|
| 18 shards | 829 | 69 to 90%; 25% for aliases | 510 | 68 GB |
| 600 agents | 379 | 1% | 233 | 138 MB at most |
| the keeper, its helper and its spare | 86 | 73%, 61% and 13% | 53 | 5.4 GB |
| replicas, etcd and workers' relays | 186 | | 115 | |
| the builder | 19 | | 12 | 7.8 GB |

| step | `census` | `search` | `span` | `member` | `prove` | `step` | `alias` | `recheck` | all else |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| probes, M | 39.2 | 15.9 | 9.5 | 8.7 | 6.5 | 5.6 | 3.1 | 2.2 | 6.7 |

## What it shows

- **More cores alone do not help.** With a core each, shards were 80% busy and sent only 1,000 to 1,500 probes a second each after the first ten minutes. In those first minutes each sent about 3,000 for the same CPU. So their cost follows what waits, or what they hold, more than what they send. No profile was taken.
- **145,000 to 410,000 probes waited for budget all the time.** The four hottest routers that had no false limit gave 74,000 to 83,500 replies each, at 25 to 31 a second under backlog, where 50 are allowed.
- **The census took 23 probes for each last hop that it found,** and was still a quarter of all probes in minute 35.
- **The keeper's helper is nearly as busy as the keeper,** and each took over half a core at a mean of 28,000 probes a second.
- **Stalls of a machine become routers' limits.** In the spells when 2 to 8% of replies took over 0.5 s, busy routers that had dropped nothing were held to a median of 20 a second, and some stayed so for 40 minutes. A last hop of 17,000 replies got its limit from about a dozen unanswered probes and 100 late replies.
  A real fleet has such stalls, so this is a bug and no accident of the test.

The audit of the cancelled map found no false last hop, link or alias, and 4 false silent hops in wrongly inferred paths. The largest last hop had given 2.2 replies a prefix.
Of the traced targets, 0.15% were `likely`, and all of those were right. Such loops are now settled by probes or else `ambiguous`, which may cost a large round its gate of 99.9%.

These machines cannot give a round that counts, unless the emulator gets cores that nobody else uses.

## 400,000 prefixes, after the first cuts

It had 600 agents and a fifth of the prefixes, at 46a7f0bc on 20 cores of one machine: `hopfleet demo --size meridian --seed 600417`, with `--set` for `prefixes=400000`, `routers=18000`, `origins=2400`, `transits=300` and `refusing_unused=0.5`.
Its map, built outside the fleet, had 99.998% of the last hops, 99.75% of the links, 96.6% of the paths and 94.4% of the branches. Overruns were not judged. [A later round](the-first-full-size-pass.md) ran at full size.
Eleven shards stand for the machines. It ran once. Three tries before it, on the same seed, were stopped:

| try | stopped after | done | what held it |
|---|--:|--:|---|
| e7562cce | 17 min | 41% | [false policers](../bugs/wrong-forecasts-passed-for-a-policer.md) at 32 vantages |
| af699134 | 14 min | 47% | [a false pool and tests of limits](../bugs/uneven-branches-passed-for-drops.md) |
| 0c653267 | 16 min | 51% | [20 first probes a second](../budget/filling-the-share.md) toward each tree's prefix. The fourth try reached 51% in 7 minutes |

| | minutes | how it is counted |
|---|--:|---|
| half, 90% and 98% of its 23.45M probes | 5.6, 15.8, 20.9 | |
| the round | over 40 | cancelled, with five prefixes left. Building the map took 1.1 more |
| the limit of any system | 0.7 | 4,000 prefixes behind one last hop, at 100 replies a second |
| at the default share | 1.3 | the same at 50 |
| for the probes that it sent: hubs | 10.3 | the hottest router's 30,800 replies, at 50 a second |
| for the probes that it sent: cores | 14.4 | 289 core-minutes without the emulator, over 20 cores |

A shard has finished a phase when it has sent 99% of that phase's probes.

| phase | probes, M | half of the shards, min | 90% | the last | why it was last |
|---|--:|--:|--:|--:|---|
| last hops | 6.9 | 13.7 | 16.8 | 17.0 | more work, in one queue: the largest origin's routers shared one family's 50 slots a second |
| spanning | 3.8 | 14.4 | 20.5 | 23.1 | waiting. All shards stood idle together twice between minutes 14 and 20, while that queue was the only long one |
| searches | 3.3 | 19.9 | 21.1 | 21.6 | they follow spanning. The last had the largest origin |
| membership | 1.7 | 20.2 | 20.5 | 22.6 | the same |
| proofs | 2.4 | 21.9 | 22.4 | 27.1 | the same shard, and the proofs that are owed at the close |
| aliases | 1.1 | | | 16.1 | one shard sends them all |
| rechecks | 1.4 | 23.3 | 30.3 | 32.6 | a fault of design: [tries for rare branches](../bugs/rare-branch-tries-held-a-large-round.md), and a few prefixes that were traced again |
| all | 23.5 | 21.9 | 27.1 | 27.6 | |

| one request | typical | slowest 1% |
|---|--:|--:|
| a shard's booking at the keeper | under 10 ms | 0.1 to 0.2 s |
| saving a result | 0.3 to 0.5 s | 0.5 to 1 s |
| a link's way to the other shards | 0.5 to 0.75 s | 0.75 to 1 s |

Per cent of a core, in the first 27.1 minutes. Sending is the kernel's time. Nothing waited for a disk.

| processes | computing | sending | ready, without a core | otherwise waiting for | core-minutes in all | µs a probe |
|---|--:|--:|--:|---|--:|--:|
| each of 11 shards | 40 to 52 | 1 | 8 | slots | 150, with the alias shard | 384 |
| 600 agents together | 219 | 71 | 360 | leases | 84 | 216 |
| each replica | 20 to 23 | 10 | 21 | messages | 33 | 84 |
| the keeper; its helper | 31; 20 | 3; 0 | 14; 6 | bookings | 18 | 46 |

Probes waited 53M seconds in all: 43% at families' accounts, 22% in streams, 8% at trials, 6% each at vicinities and slow starts, and **5% for a router's own slots**.

**So the machines mostly waited, and for accounts that stand in for routers.** Cores were full only in the first minutes. What stands in the way, in order:

1. **Families.** One held 9,000 to 21,000 claims for a quarter of an hour. 614a5f85 narrows its mark-up, and has not run at this size. A test of a pool also holds its members' whole families, at 3 to 5 a second for a minute or two.
2. **The close.** The last 2% of the probes took half of the time. The main cause is mended, but repairs of single prefixes ran on until minute 40 too.
3. **CPU at full size.** Five times these probes would need some 1,400 core-minutes.
