# How to compare with tools that have no budgets

## The problem

Ark, Yarrp, Doubletree and Diamond-Miner have one global rate. A fair comparison gives each the
fastest rate that overruns no router, and its best settings. Searching for that rate by whole runs
takes a dozen runs of up to 30M probes for each tool and seed.

## The choice

Without drops, what a tool sends does not depend on its rate. So one rehearsal records which router
each probe asks and its forward delay, and the rate is found by replaying those as arrays, in a few
seconds. A test confirms that the emulator's buckets accept that rate and refuse 10% more.

Doubletree as a plan inside the shards (`leased-doubletree`) is kept, but is not in the comparison:
a `medium` run had not ended after 9 minutes of CPU, and was stopped. Leases are also hopfleet's
own idea, which the other tools do not have.

## Tuning

`medium`, seed 1, until 96% of the links, in virtual time. The gap limit is 2 unless given.

| tool | setting | probes | seconds |
|---|---|---|---|
| Doubletree | start at hop 6, halve on silence | 15.7M | 11,838 |
| | hop 11, halve | 4.8M | 1,605 |
| | hops 8 to 16, halve | 3.8M | 1,276 |
| | 8 to 16, step back 2 | 3.6M | 756 |
| | 10 to 14, step back 1 | 4.5M | 770 |
| | 12 to 18, step back 2 | 4.1M | 457 |
| | **14 to 22, step back 3** | 4.2M | 404 |
| Diamond-Miner | **1 first flow, 95%, hops 1 to 16, 20,000 a sweep** | 7.1M | 1,635 |
| | 6 first flows, as published | 15.8M | 3,494 |
| | 99.99% | 7.5M | 2,323 |
| | 99%, 100,000 a sweep | 6.7M | 1,666 |
| | 99%, hops 1 to 10 | 7.4M | 1,969 |
| Ark | gap limit 1 | stuck at 95.6% after 30M | |
| | 2 | 7.7M | 1,812 |
| | 5 | 8.6M | 1,848 |
| Yarrp | hops 1 to 10, 50,000 a sweep | 8.3M | 1,846 |
| | 1 to 16 | 8.5M | 1,597 |
| | 1 to 20 | 9.7M | 1,633 |
| | **1 to 12, 10,000 a sweep** | 7.7M | 1,427 |

Ark and Doubletree were then given a gap limit of 3: with 2, Ark stopped at 78% of the links on one
tiny network. Doubletree was tuned again at 98.5%: starts of 11 to 20 took 1,653 s, 14 to 22 took
1,432 s, and 17 to 24 never got there. The others were not tuned again at that recall.

## What we learned

- The textbook start, near hop 6, is 29 times slower than the best. Starting past the core, and not
  halving back into it, is what makes Doubletree the strongest rival.
- We expected pooled MDA to lead. Cold, it is little better than plain traces.
- Zeph is the rival in later rounds: it cut Diamond-Miner from over 30M probes to 3.4M, and on
  seed 201 it beat hopfleet's warm round on links.
- One rate for a whole round hangs on its worst moment. Doubletree's 30M probes took 2,608 s on
  seed 201 and 5,398 s on seed 203, with the same settings.
- At 100 probes a second for each vantage, 60 vantages overrun nothing. 600 were not tried.
