# The emulator

## Problem

Every planner decision is tuned against this network, so it has to be fast (a `medium` round is over
a million probes), give an exact truth, and not be kinder than networks that others will generate.

## Forwarding: distances, not next-hop tables

A next-hop table for each (router, prefix) is out of the question, and one for each (router, routing
class) has 1.2 billion entries. Two levels make it small. BGP is solved in numpy for all classes at
once, and only for ASes that a probe can leave. Inside an AS there is one row of IGP distances for
each *goal*, which is a router or a neighbouring AS; the walk scans a router's edges for those that
shorten the distance.

Lists of next hops would save that scan. They were not built, because distances gave three things
free: a link failure rewrites one AS's rows, "the nearer of two exits" is one comparison, and every
router address is a destination. `meridian` takes 181 MB and builds in 9 to 12 s.

The walk is in C, since a probe crosses up to 30 routers and scans tens of edges at each. With the
bucket and the answer in Python a probe costs about 4 µs on `small`, 9 on `medium` and 13 on
`meridian`. The same C function for branches serves the probes and the truth, so a test compares the
truth with 150,000 random flows, and routing with networkx's Dijkstra.

## The exact set of visible links

Balancers hash independently and a flow may take any address of its prefix, so the visible links are
those reachable in the graph of equal-cost branches. One search for each (class, region) runs from
the vantages to the origin's borders, then one for each last hop runs from there: 5 s on `meridian`.
Answers "toward the source" depend on the vantage's region, not on the vantage, to keep it so cheap.

## Path length

The first generator gave mean lengths of 12.3 to 13.4 on `small`, 15.1 to 15.8 on `medium` and 17.6
on `meridian`. A few large origins decide the mean, so no constant holds it within 14 to 16 across
seeds. Regenerating until it fits costs a whole build a try, and padding with private access routers
adds hops that cost a fleet nothing. Instead the generator wires twice as many vantage places as it
needs, and swaps spares in until the mean is near 15. Then 58 of 60 `small` seeds, 20 of 20 `medium`
and 5 of 5 `meridian` are in range.

Core routers with 40 interfaces did not arise by themselves either (0 to 2 on `medium`). Wider
bundles in the core gave 11 to 15, but still none on most `small` seeds, so the best-connected
quarter of the core now has its bundles widened until it gets there.

## Buckets fed out of order

A request is known when it is sent, but counts when it arrives, up to 150 ms later. Holding requests
in a queue until their time would make every answer asynchronous, in the simulator too. Instead a
request is inserted into the bucket's history, and refused if any token already granted would lose
its cover. Some request is refused exactly when an in-order bucket would drop one, so the count of
overrun routers is exact; which packet is lost can differ. Sliding seconds are counted two seconds
late, when they are complete.

The first version rewrote all later entries on each insert. That is harmless at 100/s, but with
budgets lifted it was a fifth of a host's time, and grew as the host fell behind. It now stops at the
first entry that does not move.

## Hosts

Passing packets from router to router costs 15 datagrams a probe. Passing each to the owner of the
answering router costs two, as the reply must leave from the gateway. We pass only batched claims on
tokens: the gateway does the stateless work, and the owner returns verdicts. Decoding, forwarding,
settling and encoding take 19 µs a probe when timed alone, against about 60 in a running host.

A wrong guess: that the number of batches dominated the rest. Ticks of 1 ms and 3 ms used 6.8 and 6.1
to 6.8 cores at 100,000 probes a second. The profile puts `recvmsg` and `sendto` first.

All of these runs shared the machine with other work. At a load average of 87 on 32 cores, three runs
fell 5 to 10 s behind and two overflowed their sockets. The counters marked all three void.

## What the audit found in its own test

A map built from true traces scored 96% on paths, not 100%. Routers that answer from the interface
toward the source show different addresses to different vantages, so a path inferred from another
vantage's trace is wrong there though it names the right router. The audit keeps the strict reading.

## The gate on false silent hops was narrowed

At first the audit counted every untrue silent hop in a sampled path. Since 31afe80 it counts only
those between two right hops, and gives the rest apart. The reason is that a wrongly inferred path
can pass a truly silent router, which is a wrong path and not a lost reply. The other option, the
first count, fails every `medium` round whose figure was read (27 to 62 such hops in 10,000 paths).
So the narrower gate is an easier one, and passing it does not show that no silent hop is misplaced.

## What a host's time went on

In a `meridian` round the hosts cost 175 µs a probe, though the work on a probe timed alone is 19.
`bench/emulator.py` at that round's rate, 13,000 a second, showed why: 10 hosts took 192 µs, 3 took 91
and 1 took 61. With ten hosts and ticks of 2 ms, a tick holds under three probes, nearly each sends a
claim of its own, and every wake-up finds the caches cold. So the wrong guess above was right at this
rate: it had been tested only at 100,000 a second.

| µs a probe, single runs of 4 to 5 s, load average 10 to 14 | 10 hosts | 3 or 4 hosts | 1 host |
|---|--:|--:|--:|
| before | 192 | 91 (3) | 61 |
| `recvmmsg`, `sendmmsg`, the reply heap and the packet codec in C | 124 | 70 (3), 58 (4) | 36 |
| and ticks of 5 ms | | 41 (4) | |
| or of 10 ms | | 35 (4) | |

We took 5 ms, and 4 hosts for `meridian`. Ticks of 10 ms gain little and would exceed the jitter that the
network adds on purpose. Requests count by kernel time, so the tick moves only when replies leave.

| old and new alternately, load average 12 to 17 | old | new, 4 hosts |
|---|--:|--:|
| 13,000 a second for 4 s; old with 10 hosts | 167, 144, 153 | 61, 45, 58 |
| the same for 20 s | 143, 143, 167 | 58, 64, 59 |
| 40,000 a second; old with 4 hosts | 63, 57, 67 | 40, 37, 32 |

The goal of 50 µs is met at 40,000 a second, and missed at 13,000 on a busy machine. The profile is now
flat: 52% Python, 27% kernel, 15% the walk. What is left would take drafting and buckets in C, where each new
router behaviour would be harder to read. Holding claims back until their replies are nearly due was not
built: with four hosts, some near router makes almost every batch urgent.

The audit of a `medium` map took 9.6 to 11.6 s, half of it in judging paths. Formatting a hop's text only
for a mistake, and caching addresses, made that 8.5 to 9.1 s.
