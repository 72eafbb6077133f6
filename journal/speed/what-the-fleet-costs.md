# What the fleet costs besides planning

## Problem

At 61310b0 a full-size round on 12 cores sent 22,000 probes a second for 4.8 cores of shards, 4.2 of agents and 0.7 of relays. Shards grew by 0.45 KB a probe.
All figures are single runs on a full 32-core virtual machine, where equal runs differ by 15%.

## Waves

Array steps needed to send columns and get them back without a barrier. `planner/waves.py` does that over `Prober.probe`, and keeps a row's flows while it is open.
A second, columnar path through the shard was not built. Precautions, twins, copies, meanings and replay all read a flow's earlier results, and would have been written twice.
The price is that `shard/` is now 35 to 45% of a shard's CPU, and waves themselves 1 to 3%.

The first version passed a step's stream numbers on as they were. Every shard counted from 1, so the calendar pooled unrelated streams. Each `Waves` now has a random name.

## Agents

An agent costs about 500 µs for each wake-up and 42 µs a probe. The number of shards hardly matters: 100 agents at 45 probes a second took 0.72 cores with one shard, and 0.80 with 20.
That ruled out ending the sessions at the relay, which was the first plan.

| 150 processes that only echo over TLS | µs a wake-up |
|---|--:|
| a blocking socket | 101 |
| asyncio with a reader on an `SSLSocket` | 151 |
| asyncio's own TLS | 180 |
| the same, with a timer set each time | 212 |

So a transport of our own would save 6%, and an agent in C perhaps half. uvloop gave nothing: 162 µs a probe against 161, and 64 against 65 in relays. What is left is to wake less often.

| change | gain by itself |
|---|---|
| one beat for all shards; no ping timer on a busy line; no hold after a lone result | 100 agents and 10 shards: 0.15 to 0.10 cores when idle, and 0.78 to 0.67 at 10 probes a second each |
| no glance at the pacer before a wait can have ended | not measured by itself |
| holds of 0.2 s in all large rounds | agents 0.83 to 0.57 cores, but a round trip took 330 ms for 225. Blocks are chains of waits, so not kept |
| longer holds when the calendar's answers are read late | that lag was 30 to 50 ms even on a full machine. Not kept |
| longer holds while the shard is behind (kept) | `medium` on 3 cores: 1.37M probes in 161 s, against 1.01M in 157. Agents went from 1.17 cores to 0.71 |
| room for 600,000 probes, not 200,000 | one agent sends 20,000 a second with 0.9 cores and 316 MB. It had stopped at 8,500 |

The first kept hold also slowed 12 agents on a busy machine, to save a tenth of a core. A fleet now keeps at least 300 messages a second.

A full-size round on 16 cores then cost, over its first 33M probes, 83 µs a probe in agents, 14 in relays and 140 in shards. It sent 54,000 a second, which by itself spreads the wake-ups thinner.
Beats still go between every agent and shard, at an estimated 0.2 cores for 600 and 20.

## Shards

Heaps of unanswered probes were about 4% of a shard's samples, and are now a timing wheel. Fewer look-ups took the calls for a probe in `shard/` and `core/` from 99 to 84, with the same probes.
The rest is flat: no function has 3%.

## Memory

`python -m bench.memory` names the attributes that hold a shard's objects. There was no leak. A block kept its trees until its last optional probe had a slot at some hub, so nearly all
blocks were open at once, at 1 MB each with 200 vantages. With the open blocks bounded, a full-size shard had 1.7 GB after ten minutes:

| | GB |
|---|--:|
| the interpreter and the job | 0.25 |
| its copy of all links, at 2.1 KB each (estimated) | 0.4 |
| waiting probes, searches and trees | 0.6 |
| silences of the last 20 to 40 s, at the census's peak | 0.3 |

So the total follows the number of shards, and the default now fits the machine's memory. Much less would need a graph in arrays that shards share.

## Fixed costs

In a `small` demo of 192 s, workers were ready 0.5 s after the replicas, sealing to publishing took 1 s, and the network, the start of the emulator and the audit 5 s. Nothing was changed.
A probe's way to its agent and back adds some 60 ms to a median round trip of 120.
