# A core for every shard, and a warm round while machines fail

## Questions

A cold `meridian` round on 20 cores of one machine (seed 930301, 11 tracing shards) sent 98M probes in 66 minutes. Only the shards' CPU bound it. The hottest router gave 85,000 replies, and the shards held 37 GB.
That leaves two questions that only more machines can answer:

1. With a core each for about 24 to 30 shards, does the cold round's time fall until routers' budgets or the keeper bind? What binds then?
2. Does the following warm round keep every gate, and lose no receipt, while machines fail at its peak? A worker is destroyed and replaced, the keeper's machine and the leader lose power, and a third of the agents are cut off for five minutes.
   How long does probing stop at each? No warm round of this code has run at this size, so what does it send, and what holds it?

The smallest fleet that answers them has 13 machines. Five workers hold 27 shards and both keepers, and four can hold them when one is lost. There are three replicas, and three machines for agents, so that a third can be cut off.
The emulator gets two, since [one fell behind](where-the-time-goes.md).

## The run

`python -m bench.machines prepare --size meridian --seed 930302 --set refusing_unused=0.5 --rounds 2 --shards 27 --emulators 4 --receipts`, read with `python -m bench.timeline`. It ran once, at b063a1dc.
For the warm round the workers also had [the fix of the keeper's helper](../bugs/a-busy-keeper-killed-its-helper.md), which is `processes.py` of 81f096ec.

The machines were virtual, with 8 AMD EPYC cores each, and 2 ms apart through software tunnels. Their speeds differed by a factor of 1.5. The emulators had top priority.
Other tenants took 0 to 6% of a machine's time in a trial beforehand, but 12% of the emulators' over the cold round, and half in spells.

**Neither round is a pass: both were cancelled, and the cold one is void.**

## The cold round

| | minutes | how it is counted |
|---|--:|---|
| half, 90% and 98% of its 111.6M probes | 16.3, 31.8, 39.0 | 29, 57 and 64 [on one machine](the-first-full-size-pass.md), with another seed and 98M |
| cancelled, to leave time for the warm round | 50.3 | it was sending 200 probes a second |
| the published map | 55.8 | 4.8 GB |
| the limit of any system | 3.3 | 20,000 prefixes behind one last hop, at 100 replies a second |
| for the probes that it sent: hubs | 26.1 | the hottest router's 78,281 requests, at 50 a second |
| for the probes that it sent: shards | 27.9 | 752 core-minutes, over 27 |
| for the probes that it sent: the keeper | about 37 | 44 core-minutes, less about 7 for the spare. It is one process, and took half a core even at low rates |

| minutes | thousand probes a second | cores in 27 shards | what held it |
|---|--:|--:|---|
| 0 to 15 | 51 to 69, with peaks of 120 | 14 to 18 | the keeper, at 0.94 to 0.99 of a core, and eight of its failures |
| 15 to 35 | 38 to 50 | 20 to 21 | the keeper, at 0.8 to 0.93, and the shards of the slower machines, at over 0.9 |
| 35 to 45 | 4 to 7 | 6 to 8 | one unlisted hub. Up to 29,000 probes waited for it. It was booked for 39 of its 50 slots a second, and gave 24 replies |
| 45 to 50 | 3, and falling | 4 | the close. At last 300 probes waited for another unlisted hub, which gave 2 replies a second. It had dropped nothing, but was held to 5 a second for each vantage |

A shard has finished a phase when it has sent 99% of that phase's probes. There are 26 that trace.

| phase | probes, M | half of the shards, min | 90% | the last | why it was last |
|---|--:|--:|--:|--:|---|
| last hops | 31.5 | 32.7 | 34.2 | 42.2 | probably the hub: that shard had the longest queue then |
| spanning | 19.1 | 34.7 | 39.6 | 42.9 | the hub |
| searches | 13.6 | 36.4 | 39.7 | 41.9 | the same |
| membership | 8.8 | 43.8 | 44.2 | 44.9 | the same |
| proofs | 9.9 | 46.0 | 48.3 | 48.7 | the closing checks wait for the traces |
| rechecks | 6.7 | 46.0 | 48.3 | 50.1 | the same |
| aliases | 5.7 | | | 32.7 | one shard sends them all |
| all | 111.6 | 44.2 | 44.9 | 46.2 | |

| one request | typical | slowest 1% |
|---|--:|--:|
| a shard's booking at the keeper | 10 ms | 0.2 to 0.5 s |
| saving a result | 0.5 to 1 s | 0.5 to 1 s |
| a link's way to the other shards | over 5 s, if what new keepers sent again counts. Otherwise 0.75 to 1 s | over 5 s |

Per cent of the machines' cores in the first 44.9 minutes. Sending is the kernel's time. No machine sent over 38 MB a second.

| machines | computing | sending | disk | taken by other tenants | idle | idle for what |
|---|--:|--:|--:|--:|--:|---|
| 5 workers | 32 to 51 | 7 to 10 | 0 | 9 to 20 | 19 to 47 | the keeper, then the hub. Each had a core or two to spare |
| 3 with 200 agents each | 18 to 20 | 14 to 15 | 0 | 3 to 9 | 56 to 65 | leases |
| 3 replicas | 10 to 11 | 10 to 13 | 1 | 8 to 18 | 59 to 70 | batches |
| 2 emulators | 12 to 16 | 12 to 13 | 0 | 12 | 59 to 64 | packets |

| processes | core-minutes | µs a probe | peak GB |
|---|--:|--:|--:|
| 27 shards | 752 | 404 | 69.5 |
| 600 agents | 278 | 149 | |
| both keepers; the helper | 44; 22 | 24; 12 | 2.8; 1.7 each |
| replicas; etcd; workers' relays | 99; 72; 44 | 115 | |

In minute 28 three quarters of the keeper's time went to bookings: about half of its time in the calendar itself, and a fifth in learning from misses.

Three things went wrong with no fault injected:

- **The keeper [killed its own helper](../bugs/a-busy-keeper-killed-its-helper.md) ten times.** Each stopped all probing for 2.9 to 5.7 s. A new spare needed 20 s at first, and 78 s by minute 25.
- **Those takeovers [evicted two of the slowest shards](../bugs/evening-the-load-evicted-the-slowest-shards.md)** seven times.
- **The counters of waits stood still after a takeover.** A new keeper counts from zero, and the tallies keep the greater figure.

### Its gates

It is void, since a message between the two emulators' machines was never answered, in about minute 15. That counts as a lag of 2,446 s, and hides the true lag. No socket overflowed, and a timer on those machines was never over 43 ms late.

The counters show 46 overrun routers, with 193 drops.
Thirty-seven dropped 1 to 5 replies at peaks under 100 a second, nearly all in two spells of a few seconds in which one emulator's machine lost up to half of its time.
**Nine were asked 103 to 129 times in a second,** and dropped up to 51. None of those is listed, and the hottest hub is among them. Seven began within a minute of a keeper's takeover, but the worst came 20 minutes after the last.
A void run proves nothing, and delays in the tunnels were not measured. The cause is unknown.

| gate | the cancelled map |
|---|---|
| not void | **missed** |
| no overruns | **missed,** also for configured budgets and listed routers: 46, of which 12 are listed |
| Echo Requests | held |
| targets accounted for | all |
| last hops | 99.995%; none false, and no wrong ending |
| false aliases | none |
| link recall | 99.64% |
| false or unseen links | none |
| path accuracy | 97.06% of 40,000; none mixed two states |
| false silent hops | **missed:** 4 in those paths |
| false placed silences, false measured hops | none |

The map has all 108,480,373 results that agents had been told were saved.

## The warm round

It was cancelled after 9.5 minutes and 30.8M probes, at 17%, since the machines had to be returned. It published in 1.7 more. No phase had ended, and hardly a tree had begun.

| step | `census` | `prove` | `alias` | `passage` | `check` | `recheck` | all else |
|---|--:|--:|--:|--:|--:|--:|--:|
| probes, M | 20.3 | 5.3 | 1.2 | 0.6 | 0.3 | 0.2 | 0.1 |

These are the last counters that the status gave, which lack 2.7M of the total. The census had found 1.14M last hops, at about 18 probes each. The cold round had spent 16 each at that point.

The first minute sent almost nothing, while workers fetched the last map and the keeper started. Four downloads of that map for the checks ran beside them.
Then the keeper held it, at 0.86 to 0.96 of a core and up to 100,000 probes a second, with its helper at 0.7 to 0.8. Shards were about half idle. An eighth of the bookings took over 0.2 s.
With the fix, the keeper never killed its helper. The cold round's had done so three times by then.

| fault | at minute | no probe at all, s | what else it cost |
|---|--:|--:|---|
| 200 agents are cut off, for 5.5 minutes | 2.6 | under 1 | no pace, since the keeper was the limit. All were back within 10 s |
| a worker with six shards and a relay is destroyed; a new one starts after 70 s | 3.1 | under 1 | a tenth of the pace at first. It fell to half while shards moved to the new one |
| the keeper's machine, with four shards, falls silent and loses power, for 30 s | 5.3 | 2.4 | **under a tenth of the pace for 12 s,** and about 45 s to regain most of it |
| the leader's machine does the same | 7.0 | 1.9 | a new leader after 4 s |

The hub kept its false limit from the cold round.

Moves to even the load added 17 restarts to the ten that the faults caused. From minute 6 to 7, 8 to 13 of the 27 shards sent under 300 probes a second.
Some of those had been restarted over a minute before, and sent only a few probes a second. Most recovered before the agents came back. What they waited for was not found.

It was not void: the emulator was 135 ms behind at most. **No router was overrun, and the map has all 29,649,769 confirmed results.**
Its other gates were not judged: the round was far from done, and an audit takes longer than the time that was left.
The replicas' data did not fit the only disk that drops unsynced writes, so a loss of power killed processes and connections, and dropped no writes.

## Answers

1. **The time falls by less than the cores rise.** With 2.4 times the shards, 90% of the probes took 32 minutes in place of 57. The keeper binds first, at 50,000 to 100,000 probes a second, and then the hottest hub does.
   That hub gave half of what its share allows, so the last 4% of the probes took 15 minutes. More shards would gain nothing until the keeper is split or made cheaper.
2. **No receipt was lost, no router was overrun, and no fault stopped all probing for over 2.4 s.** Whether a whole warm round keeps the gates on maps, and what it sends after its census, are still open.

Next time, keep the emulator on one machine, or have it send a lost claim again. With its parts side by side, the cold map's audit took 11 minutes.
