# What an agent's wake-up costs

## Problem

In a round of 400,000 prefixes, 600 agents took 5 cores whether they sent 9,000 probes a second or 54,000, and three replicas 1.4 more.
At the low rate their interpreters woke 10,700 times a second, at 450 µs each. The sending threads woke for 48 µs.

72% of the samples were in the interpreter, spread over some 150 functions. Building a probe and parsing its reply take 6 µs when warm, and about 45 there.
Each process wakes with cold caches, and its code objects are its own copies. So a wake-up costs 3 to 5 µs for each *different* function that it calls.

## Changes

`python -m bench.agent --agents 100 --part-of 600 --shards 12 --rate 15`, on two cores of a busy machine, reproduces that: 17 wake-ups a second for each agent, and 550 to 630 µs a probe.
Its gateways now answer after 10 to 140 ms, and leave a tenth unanswered.

| each added to the last, one run each | agents, µs a probe | relays | wake-ups a second |
|---|--:|--:|--:|
| before | 547 | 236 | 17.3 |
| the pacer's bell, and replies read by `recvmmsg` | 445 | 218 | 16.4 |
| TLS straight on the socket | 417 | 185 | 16.5 |

**The bell** is an epoll of a timer, the pacer's own event and the reply socket. One call says from when it rings, and from when a waiting reply rings it; the sending thread turns that on.
So no timer or reader of the event loop is set for a wake-up, and a hold that ends without a reply wakes only the thread. A Grant no longer reads the socket, unless a hold is running out.
Beats join a message that leaves anyway, and word of saved results is answered at once only if its shard holds nothing back.

| alternately | agents, µs a probe | relays | from lease to result, median ms |
|---|--:|--:|--:|
| 4a502134 | 571, 632, 579 | 220, 226, 217 | 186, 206, 207 |
| both changes | 443, 451, 447 | 196, 200, 201 | 179, 187, 187 |
| and Debian's Python 3.11 in place of pyenv's, one run | 383 | 164 | 186 |
| or conda-forge's 3.14, one run | 382 | 166 | 179 |
| at 60 probes a second each: before, and with Debian's; one run | 173, 137 | 48, 50 | 324, 265 |

In real rounds of 400,000 prefixes, with other planners and rates, agents went from 4.7 to 5.1 cores to 3.8 to 4.7, and replicas from 1.1 to 1.4 to 1.0 to 1.2.
That is less than the bench gains. A guess: holds shrink when messages queue less, which spends part of the saving.

**The interpreter.** pyenv builds without profiles. `scripts/setup.sh` now prefers an optimised build, and then the newest. Debian's does not say so in `sysconfig`, so any under `/usr` counts as one.

## Tried, or worked out, and not kept

| | result |
|---|---|
| the agent's heap on huge pages (`MADV_COLLAPSE`) | 502 µs against 547, for 12 MB more in each. The misses are in the caches, not the page tables |
| 3,000 messages a second in the fleet, not 6,000 | 247 µs against 383, and 5.7 wake-ups; but a result took 336 ms for 186. A shard that is behind already holds that long |
| a hold of 3% of the time that probes wait for slots | not built: they waited 1 to 4 s in the last round, so it would hardly ever lengthen one |
| a fixed phase for each agent, known to the shards | not built: by a Poisson model a fifth fewer wake-ups at equal delay, and bookings would have to follow the phase |
| shorter ticks and holds for small fleets | not built: round trips were 4 and 7 s of the critical path in two simulated `small` rounds of 284 and 274 s |

## What is left

Agents still take about 4 cores for as long as a large round lasts, which is 180 core-minutes in 45 minutes. Halving that needs longer holds, or compiled code that the processes share.
The small share of round trips suggests that longer holds are cheap, but queues that admit a few probes at a time slow down with them. A comparison over 48 simulated seeds ran out of time and gave nothing.

## A second look, with nothing gained

In a full-size round at 25,000 probes a second, with shards that were behind, an agent's interpreter ran 7 times a second for 4.3 ms in all (medians). Its sending thread ran 22 times for 1.4 ms.
The bench at `--rate 40` fits 540 µs a wake-up and 80 µs a probe. In `perf`, 40% of the interpreter's samples are in its loop, most often where it first touches an attribute, a global or a function.

| three runs each, alternately, on two busy cores | agents, µs a probe | wake-ups a second | lease to result, median ms |
|---|--:|--:|--:|
| as it is, with `--receipts` | 233, 221, 245 | 10 to 11 | 287, 289, 326 |
| its ten hottest modules compiled by mypyc | 196, 162, 209 | 11 | 259, 245, 316 |
| as it is, with `--behind` | 148, 146, 150 | 5.1 | 397, 393, 404 |
| a shard that is behind holds for 0.45 s, not 0.2 | 107, 115, 110 | 2.3 | 764, 775, 800 |

Compiled code saves a fifth, and not the half that we had guessed. It would make mypy a part of every install and add 23 s to it, and compiled classes take no test's patches.

The longer hold saves a quarter, or one core of a full-size round's 16, and relays gain little. A shard that is short of CPU would lose no time by it.
But the budget would hear of surprises twice as late, and only a whole full-size round could show that to be safe. Neither was kept.

A fixed phase for each agent would also let its probes leave together, and spare most of the thread's wake-ups. But a slot is the keeper's time plus a lead that varies by more than a phase, so it was not built.
