# What to probe

## The problem

Textbook Doubletree spends at least a probe on every pair that it traces, in the middle of the path,
which is the core. With 5 vantages a prefix it sent 2.1M probes on `medium` for 93.7% of the links
and 8% of the paths. It remains in `bench/baselines`.

## The choice

Forward walks keyed by (router, group) are exact, but every predecessor of a hot router costs it a
reply for each group. We chose the other direction: aim one probe where a vantage's known approach
meets the group's tree, past the core. It assumes that a vantage reaches one interface at one hop by
one route, which fails where ties are broken by destination: 2% of paths, and up to 5% on `small`.
Spot checks (`detours`) repair a part. The forward design was not built.

Groups are measured: a last hop, split by witnesses. The `asn` column only says where to look.

## What each step gave

Real processes, `medium`, seed 1, one run each, on a machine shared with other work.

| change | round | hottest router | links | paths |
|---|---|---|---|---|
| first full survey | 367 s | 7,065 | 99.25% | 94.9% |
| no holes in the calendar | 298 s | 6,910 | 99.42% | 95.1% |
| waiting probes are dropped when moot | 281 s | 5,871 | 99.31% | 94.3% |
| optional probes last; checks and the sample avoid hot routers; calibration | 237 s | 4,742 | 99.13% | 94.2% |
| leaps in mid-walk (a tail of 100 s hid any gain) | 284 s | 4,744 | 99.20% | 94.1% |
| a bounded tail, gradual spans, aiming two hops past the junction | 194 s | 4,273 | 99.12% | 94.9% |

## What failed

Simulated; `mid` is `medium` cut to 25,000 prefixes, 2,500 routers and 40 agents.

- **Grafting within a fixed tail of 7 hops, then gates that move back freely.** One wrong base path
  moved a gate into the core for every later graft: 4,700 replies at the hottest router of `mid`.
  Gates now move 3 hops at a time, never past a hot router, and checks go past hot gates: 2,450.
- **Pooling the MDA by interface alone** left 4.9% of `mid`'s links unseen. Routers that answer from
  the way out hid 2.2%, the way back in loops 1.4%, and balancers that act toward some destinations
  only most of the rest. Each needed flows of its own.
- **More flows for each stretch** (5, 8, 10) changed nothing. The cap on optional probes
  was used up by early stretches, and "hot" began at 40 replies, so on `small` most routers were
  inferred rather than asked. Raising it to 300 gave 0.3 points of links and 1.7 of paths.
- **Routers that answer from the way back** made 4-6% of paths wrong. `faces` recovers about half.
- **All trees at once.** Thousands of traces queued for the core before any had filled a stop set.
  On `meridian` no tree was finished after 360 s.
- **Aiming at the junction itself.** When the guess is wrong the real route is longer, so the probe
  falls on the core: on `meridian` up to 80% of the hottest routers' replies were such aims.
- **Probing only the listed `address`** gave 96-98% of `small`'s links, for per-destination
  balancers stay hidden. Other flows now vary its last 16 bits.
- **Flagging a whole block as per-packet** multiplied the census of the largest origin by ten.
- **Leaps over hot routers** showed no clear gain on `mid` (hottest 2,161 against 3,226 on one seed,
  3,813 against 3,054 on another).

## Ideas not tried

- Predict a vantage's junction from the vantages that have agreed with it before.
- Graft single-homed origins onto another origin of the same provider.
- Carry approaches and crossings into a warm round, and confirm each with one probe.
- Let a shard run urgent tasks first when it is short of CPU.

## Per-packet balancers on a busy path

With branches of unequal length, every hop past the balancer shifts at random. One repeat confirms a
false link half the time, and `medium` seed 102 published 1,756 of them. Checking both ends of every
link from such a vantage would leave its true links unproven too. But 89% of the false ones skipped
a router that the map already had between their ends, and few true ones did. So such shortcuts are
doubted at the end, at no cost in probes, if no steady vantage saw them. The same seed then gave 176,
and recall went from 98.90% to 98.86% (one run each).

A silent branch also looks like a router that drops replies. The back-off that followed never learned
better, because a scrambled vantage's losses were no longer blamed on anyone. Now such a loss ends it.
Over eight simulated pairs on two such seeds, the slowest round went from 790 s to 243 s. One of
the eight new rounds overran a router (3 drops), and none of the old ones. That is too few to tell
chance from cause.

## Asking hot routers less, and many vantages

Simulated, one run each, on seeds that were tuned on. A ledger that knew each probe's router was used to count probes faster.

| change | effect |
|---|---|
| Look for branches one hop past a hot router, whose link names it | the hottest router of `mid` went from 3,193, 2,600 and 2,989 replies to 2,444, 2,350 and 2,382; recall was the same |
| Let grafts part at hot gates, and 6 hops at a time | trees spanned, with 150 vantages and about 280 routes: 494 to 337 |
| Check as many paths of a tree as its block has prefixes | about half the spot checks with 150 vantages. With 40, wrong silences rose, so every tree gets 64 |
| Accept a junction however far behind the aim, also at a hot router | 2.4 probes a crossing became 2.3 |
| Cap the search for pairs at one address, and refute faces that one vantage saw both of | with 4 shards, 5,947 replies at one router became 3,439 |

Together they took two rounds of 600 agents and 20 core routers from 1.30M and 1.37M probes to 0.89M and 0.98M, and from
332 and 358 s to 276 and 337 s.

Refusing hot gates had been a mistake at scale. A large origin's gateways grow hot, so its grafts failed, each failure was spanned
from every vantage through those gateways, and they grew hotter.

What did not help:

- **Stopping loops, faces, spot checks and sorting with the searches.** No round ended sooner, and recall fell to 98.7% on one seed.
- **Half as many tests for unheard-of routes, and more tolerant grafts.** They saved a few seconds, and put four times as many prefixes in
  the wrong tree on one seed. I did not separate the two.
- **Sorting prefixes against a block's bases, before their own trees are grown,** was not built. With no sorting at all, `mid` still
  took 70 to 81 s against 90 to 120, so it could not gain much.

## Against the first release, at 8b0a37e

`medium` seeds 7101 to 7103, real processes, in turn: 270 and 203 s, 219 and 329, 212 and 193. The new planner used 29% less CPU, and had 99.29, 99.45 and 98.89% of the links. The third also had a false silent hop.
Searches then got [more care](links.md), and the budget [wider margins](../budget/waves.md), which passed every gate on three new seeds and cost that CPU gain in part.
