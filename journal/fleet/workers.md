# Machines that only plan

## Problem

Shards ran only on replicas, of which there are at most seven, and a full-size round is held by CPU.

## Who places a role

| option | |
|---|---|
| each worker watches every vacancy, as replicas do | workers times shards of reading, and workers would need one shared list to take turns by; not built |
| the leader assigns | losing the leader's machine would cost two terms in a row; not built |
| the replica whose turn it is offers the vacancy to a worker (chosen) | the tested path of tenures stays. The offer carries the time that is left, and a late one only waits longer |

Workers are in no file and in no store. Each calls every replica, and is called back. A worker has no etcd certificate, because etcd knows no roles:
replicas pass its reads on, and only those writes that hold a shard or a keeper.

A move is a plain exit, after which the role is placed like any that failed. A hand-over would save 2 s of the 4, and be a second path to test.
Placing and moving share one ranking, so that moves end. A test draws fleets to check that.

## Slowness

A worker measures how long its processes are paused or wait for a core. The first version moved all shards off a worker that shared two busy cores
with the replicas, to those replicas, within 15 s. Waits now count only if its cores, control group or priority differ from every replica's.

At first a role that ended went back to its worker while that had most room. One killed for lack of memory would have done so for ever.

## Relays

Every shard flushes to every relay, so a relay on each worker would make messages grow with the square of the workers. There is one for 16 cores.
That figure is an estimate from a relay's cost for each probe, and was not tuned.

## The cache

A worker fetches the last map without its Parquet tables: 1.4 GB of 2.2 on a partial full-size map. Leaving out `index/replies` would halve that again,
but the monitor and the check for tight last hops read it.

## What grew with the square of the shards

Each shard read every key twice a second, and the record held every shard's counters. A shard now reads four small ranges in one transaction.
One etcd member, a tiny network, 10 s each on a busy machine:

| shards | etcd wrote, before | after |
|--:|--:|--:|
| 8 | 606 kB/s | 556 |
| 32 | 3,526 | 1,117 |

## What grew with agents times shards

An idle pair exchanged two messages every 2 s. Having relays report who is alive was not built: a pair's beats also keep the agent's reading of the shard's clock,
so a shard would need a waking step anyway. With that step alone, a resting shard can lengthen its beat by the number of shards. At full size that is 48 s.
In 14 simulated storms with rests forced after 2 s, no promise broke.

## Agents' CPU: nothing gained

With 40 agents, 20 shards and 190 probes a second each, an agent takes 62 µs a probe. The kernel has 30% of the samples, and the sending thread 26%.
Of Python's, parsing replies has about 18%, and all that is done for each Ask and Grant about as much. Halving either would gain 1 to 2% of a round's CPU, so neither was built.
