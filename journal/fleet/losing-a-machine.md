# Losing a machine

## Problem

The loss of the keeper's worker once stopped a full-size round for 55 s. [A second keeper](second-keeper.md) mended the plain case. Reading the placement showed five more ways to the same stop.

| way | remedy |
|---|---|
| Two workers of one machine got both keepers | Hosts have a machine, which is the host in their address |
| A replica that is slow to start a keeper loses its turn to the next, which may hold the other | The leader moves the spare, never the one in office |
| The keeper that has just taken over is moved off a crowded host, while its new spare still reads the round | A keeper moves only once the other listens |
| One large worker got all shards, whose successors need 26 s | At most three quarters go to one machine |
| A new keeper gets every shard's whole Report at once | A rest follows each long one |

The last was measured on made-up tables of 700,000 addresses, with 24 shards that had each heard 120,000. Taking office cost 0.05 s, and the Reports 4.7 s in all, at most 0.4 s each.
They come together, so that would have been added to the term. Paging them was not built: their replies are credited once, and a lost answer would then need a cursor.

## Options

| option | |
|---|---|
| Tell machines apart by their kernel's boot id | Right for containers too. But a replica knows only its own, so placer and leader could disagree, and one machine could not test it |
| A hard limit on one machine's shards | The slowest shard ends the round, so one on a crowded replica would cost more than the fault. The limit holds only while a core is free elsewhere |
| Half, in place of three quarters | Successors start side by side, so the round loses the same time either way |
| A flapping worker judges itself | It forgets when it restarts. Each replica judges, and only while its own view is fresh |

A worker's first two failures are free, since a planned restart is one. A failure without work only begins its trial anew.
In a test's hour with a failure every minute, it causes at most 5 takeovers.

## Figures

`python -m bench.machines` on loopback, `small` with 6 shards, three replicas on etcd and two workers, all on two busy cores. One run a seed; 41 lacked the third and last remedies.
Each machine's processes were frozen for 20 s, and then killed and started again.

| no probe for | seed 41 | seed 42 |
|---|--:|--:|
| the keeper's machine | 4.8 s | 3.7 s |
| the leader's | under 2 s | under 2 s |
| the next keeper's | 4.1 s | 6.2 s |

The rounds took 398 and 380 s, and passed every gate. Their maps had all 285,064 and 249,590 confirmed results.
In the second, the keeper also left a crowded replica when its old machine was back, which cost 3.7 s.

## What is left

A shard's successor still reads its whole log, and a new keeper's streams begin at one router's rate. None of this has met a full-size round.
