# One line for each agent

## Problem

A planner's chains are hundreds of dependent probes, so a round's time depends on how soon a lease
comes back as a result. With 600 agents and 14 shards there were 8,400 connections, each with six
probes a second. To keep messages affordable, leases and results were each held for up to 0.8 s.

## Options

| option | |
|---|---|
| shorter holds on the same connections | nearly two TLS messages a probe, on the shards' own threads; not built |
| datagrams with our own authentication | no relay, but our own cryptography, loss and MTU handling; not built |
| a relay in front of each replica's own shards | no extra hop between replicas, but three times the messages and wake-ups for an agent; not built |
| relay processes of their own | another port and another role to supervise; not needed at the load below |
| any replica relays to all shards (chosen) | agents already had its address. It costs a hop between replicas |

Asks and Grants stay end to end, and already survived loss. So no promise rests on a relay.

## What each change gave

`bench/agent.py` at 48,000 probes a second, on a 32-core machine that other work kept full. The load
differed from run to run, and moves latency far more than CPU. Each row adds to the one above.
The first row's code is that of a52e319.

| | load | µs a probe: agents | relays | shards | lease to result, median | all connected |
|---|--:|--:|--:|--:|--:|--:|
| a connection to each shard | 40, 98, 107 | 190, 232, 205 | | 62, 57, 53 | 703, 846, 798 ms | 10, 12, 15 s |
| relays, holding for 0.09 s | 21 | 196 | 36 | 49 | 154 ms | 3.2 s |
| a C thread sends | 38 | 136 | 33 | 50 | 181 ms | 4.4 s |
| no heap of deadlines in the desk; Asks gather for 20 ms | 42 | 136 | 25 | 32 | 333 ms | 5.0 s |
| relays decode nothing; holds grow while messages queue | 34, 88, 102 | 134, 129, 110 | 23, 21, 14 | 33, 32, 25 | 207, 223, 408 ms | 4.1, 5.7, 5.4 s |

At the two higher loads the old design carried only 34,000 and 41,000 probes a second. It missed
fewer of its slots there, 2.5% and 1.5% against 2.7% and 5.0%.

**Relays bought time, and no CPU in agents.** That was the wrong guess. An agent had a quarter fewer
messages, but still woke the interpreter about 35 times a second to send. A bare wake-up of a C thread
with two sends costs 46 µs. Now the interpreter builds packets when Grants come, reads replies and
reports in the same turn, and a thread sends them. Which probes leave together is still decided by
`Prober.send_at`, which the simulator runs too.

The fence moved into that thread. Its test used to stop the process from an audit hook inside
`sendto`. It now does so from a preloaded `sendto`, and an unfenced send still leaks under it.

**One relay for everything** collapsed at first: it took 0.88 of a core, results took 1.9 s, and 48% of the slots
were missed. Decoding and encoding were 38% of a relay's profile. With the last row's two changes it takes
0.51 of a core, with 0.6 s and 5%.

## A held Grant and the clock

An agent reads a shard's clock from its quickest messages. An idle pair's Grants are all held, which
would shift its slots by half the hold. So a relay states how long it held each one, as a PTP
transparent clock does.

## Choosing a relay

Turning to the next replica whenever a shard is silent would send healthy sessions through a replica
that is cut off. So each shard takes the first relay that reports a live trunk to it.

At first an agent tried a further relay whenever a shard was missing for 1 s. That is so at every start
and end of a round, and cost up to 1,200 needless handshakes. A relay now says when it is sure that a
missing shard has no owner, and the wait is drawn from 1 to 5 s.

## Starting and stopping

In one run of `hopfleet map` with 600 agents, the round began after 2.2 s, the last agent was forked after 5.3 s,
and the command ended 0.7 s after publishing. That was left as it is.
