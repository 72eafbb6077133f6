# Where the census's probes go, and what can be spared

## Problem

The census sends about 17 probes a prefix, where the model in the design has three. At full size that is the largest step.

## The count

`python -m bench.census usual --seed 5` traces 0.5% of the origins of `meridian`, with `refusing_unused=0.5`, and counts each probe by purpose and by its prefix's ending.
These are 8,336 prefixes at 9281f22b, with the census alone in virtual time, one run each. The warm round followed that map on the evolved network.

| probes for each prefix | any | dark, 73% | refused, 14% | answering, 10% | loop, 3% | any, warm |
|---|--:|--:|--:|--:|--:|--:|
| first descent, with the long look | 7.4 | 9.7 | 1.0 | 2.0 | 2.3 | 7.7 |
| second vantage's descent | 1.6 | 2.1 | 0.4 | 0.1 | | 1.6 |
| second look and sweeps | 2.9 | 3.8 | 1.0 | 0.4 | 1.2 | 2.6 |
| witnesses | 1.0 | 1.0 | 0.5 | 0.3 | 2.6 | 1.0 |
| inquiries: a router's first ends, third opinions, reading loops | 4.3 | 1.5 | 1.4 | 3.6 | 89 | 2.7 |
| toward loops' routers | 0.8 | | | | | 0.5 |
| all | 18.0 | 18.0 | 4.4 | 6.3 | 96 | 16.1 |

A full-size round of that code had sent 15.4 a prefix when three quarters were done. It begins with the large origins.

**About 11 is the floor for what the map claims.** A dark prefix needs 14 probes of its own: its last hop and nine silent hops, two from a second vantage, and two after an outage.
A router behind silent ones answers at one hop limit only, and no other prefix shows that there is none. Nor does the last map, so a warm round spares only some inquiries.

Loops were the largest part that could go: a fifth of the probes, for 3% of the prefixes.

## Changes

| change | by itself, on the seed that I tuned on |
|---|---|
| Two hops that share a link start the search for an earlier turn only if one router can have come twice, and can be the loop's. Any router that answers from its egress had started it | those searches: 1.28 to 0.07 probes a prefix |
| Of eight other ways into an unclear loop, two are read first. Two in three tell. Where a reading is slow, or two have failed already, all go at once | 0.5 a prefix while it held for slow loops too. What is left of that was not measured alone |
| [A witness's dark end in a loop is weighed once](../bugs/witness-had-a-loop-traced-eight-times.md) | 316 to 218 s and 219 to 139 s on two of twelve small networks with many loops and silent routers. The other ten did not change |

New seeds gained much less than that one, whose loops were unusually dear. Old and new took turns three times, on other seeds each time:

| | before | after |
|---|--:|--:|
| `usual`, nine seeds: probes a prefix, mean and range | 17.4 (16.0 to 19.4) | 16.8 (15.8 to 18.4) |
| for a looping prefix, without those toward its routers | 54 (33 to 81) | 37 (27 to 45) |
| false last hops among 48,216 | 0 | 0 |
| whole `small` rounds, 35 seeds: median, mean and worst seconds | 207, 239, 593 | 209, 225, 433 |

The `small` rounds are those of two turns; most of the first turn's ran out of CPU time. So did one more before the changes, which took 461 s after them.
The gates' lines were kept for only the first seven or eight seeds of each turn. Of those, 74311 missed the gate for links after the changes.

## CPU and memory

In profiles of a full-size round's shards, the census with all that it calls took 8.6% of their CPU, while it sent a quarter to two fifths of their probes. Handing descents' probes over was 2.4%, and inquiries about 1%.
A third to a half of the prefixes still get an inquiry, since cohorts are by address and distance. Merging cohorts could therefore save 1% at most, and was not built.

With 4,909 prefixes, no line of `last_hops` held as much as 120 bytes a prefix in mid-census, or 60 at its end. So the shards' gigabytes probably lie elsewhere. A whole shard's were not traced.

## Not built

| option | would save a prefix | why not |
|---|--:|---|
| the second opinion as the second look | 1.1, estimated | an outage for one vantage and a stop for the other would give a false last hop |
| a refusal for a prefix's unused address, in place of the long look | up to 2.5, estimated | a more specific route can lead the target further |
| fewer flows in the search for an earlier turn, by the ways that they meet | under 0.1 now | it misses more in bundles of 3 to 10 |
| sharing the ways toward a loop's routers within a vantage | a tenth of those probes | a quarter if their first hop is ignored too, but a way that begins further on can miss the router that refutes |
| starting second opinions and witnesses at the usual length, not the longest | up to 1 in a large origin, estimated | each short guess draws a reply that nobody booked |
| one long look after an outage for each router, not each address | 0.1, estimated | the budget's identities are too generous for evidence |
