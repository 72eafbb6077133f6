# Workers on separate machines

## Questions

On one machine a full-size round is held by CPU: 14 shards, 600 agents and the emulator share its cores, and a probe costs about 400 µs in all.
More workers there only divide the same cores. So one machine cannot answer these:

1. Do twice the workers give 1.7 times the probes a second, with wide-area delay? And what holds a cold and a warm round once CPU does not?
2. What does a round lose when a worker's machine is destroyed, the leader loses power and a site is cut off?

The smallest fleet that answers them has three replicas, one machine for the emulator, two for agents, and one, two and four workers.

## Method

`bench/machines.py` ran `meridian` on virtual machines of 8 cores, and replicas of 4 or 5. Agents and the emulator were 60 ms from the rest, with 5 ms of jitter.
Traffic ran through software tunnels, processors differed by a factor of 1.8, and hosts stole up to half of a machine's time. Each setting ran once, but one worker twice.
The growth from 2 to 6 million prefixes on one machine has not been measured.

## Workers

Seed 300311 at 1f71064e, with 6 shards a worker. These are rates in the census, after the first 100 s.

| workers | probes a second | gain |
|--:|--:|--:|
| 1 | 21,000 to 30,000 | |
| 2 | 44,000 to 47,000, and still rising when stopped | 1.5 to 1.9 |
| 4 | 54,000 to 72,000 | 1.4 |

With four, the keeper used 88% of a slow core on a full machine, and one of the agents' machines was full. All three were held under 25,000 a second for the first minute,
by an account of the calendar that has since been narrowed. With that and a third machine for agents, four workers and 21 shards gave 80,000 to 117,000.

## Faults

On the four workers, with one of them and one replica in a site 30 ms from the others.

| fault | cost |
|---|---|
| the keeper's worker is destroyed | hardly any probes for 55 s, of which the new keeper needed 16 to start. This led to [a second keeper](../fleet/second-keeper.md), which has not met such a fault |
| the leader loses power for 20 s | about 7 s of probes |
| the site is cut off for 45 s | two thirds of the pace meanwhile. Its worker got its shards back within 30 s |

The round was cancelled at 29M probes. Its map had all 28,721,103 results that agents had been told were saved. Its audit was not waited for.
The routers' counters show one overrun, which began before any fault: a hub that answers from its egresses got 108 probes in a second, and dropped 23.

## A cold round

Seed 300312 at cbfe84b3 had sent 85M probes after 19 minutes. It then [stalled behind limits that it had learned without cause](../bugs/one-lossy-vantage-limited-the-hubs.md),
and the emulator's machine was lost at 28 minutes. By then another hub that answers from its egresses had got 111 probes in a second, and dropped 21.
So what holds a whole round on workers is not known.
