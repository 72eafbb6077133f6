# A map's estimate of its own accuracy

## The problem

A real network has no truth file, and the estimate should come within 2 points of the audit. The
audit accepts a path if any flow takes it. A sample trace shows one flow.

## Options

Judged pair by pair against the emulator's truth, on a `small` map with 96.4% of paths right and a
`medium` one with 92.2%. Simulated.

| option | probes a pair | `small` | `medium` |
|---|---|---|---|
| one trace; right if its routers are the path's | 17 | 26% | |
| search fresh flows, only where the approaches meet the tree | 20 | 99.3% | |
| search at every hop that differs, up to 16 flows | 30 to 34 | 87.1% | 78.3% |
| up to 32 | 32 to 39 | 93.8% | 88.5% |
| up to 64 | 35 to 46 | 96.3% | 91.5% |
| up to 128 | 37 to 51 | 96.5% | 91.8% |

I meant to keep single traces and excuse the differences that look like balancers. The data ruled it
out. Of the paths that differed from the trace at equal length, 3% were wrong; at unequal length, 8%.
No sizeable class by length or width of the detour was mostly wrong.

My second guess was that errors sit at the crossing, so that one hop would tell. That missed nearly all
of them.

## Choice

Search at every differing hop, up to 162 flows. The high limit is cheap, since only wrong paths reach
it. The flow that met one hop is tried first at the next.

The search needs the inferred path while the round runs, so the planner gives the verdict, when the
prefix has its tree. The builder drops verdicts on trees that a prefix later left, and finds the share
of paths with unknown hops by walking the map. Checks that are still running when tracing ends get 1%
more time and are then dropped, so the sample adds no tail.

With several shards the map may hold another shard's branch of a balancer than the one that was checked.
Runs with 3 and 4 shards showed no bias from that.

## What it costs, and where it fails

It takes 2% to 5% of a cold round's probes, and some are at hot routers. The effect on round time is
not settled: one `medium` seed took 623 s with the sample and 559 s without, but `small` rounds moved
by 15% down and 25% up between the same two settings.

On `small` the budget allows 38 pairs, and the estimate was off by up to 4 points, inside its interval.
With an earlier limit of 98 flows and 1,000 pairs, one `medium` run was 2.2 points low.

On `rough` it was 7 points low with 2,000 pairs, and once 30 points low with 38. With link failures
turned off and the other troubles on, it was within half a point, and 4 of 613 verdicts differed
from the truth.

The sample weighs more at the hottest router than elsewhere, since the planner spares that router and
random pairs do not. Skipping a hot hop between two cooler ones, once the vantage has met it, still left
19% of its replies on `medium`, and the degraded map's estimate went from 1.7 to 2.4 points high. On that
seed the round took 249 s without the sample, 276 s with it and 293 s with half of it, one run each. The
two runs with it had 4 and 3 overruns and the one without had none. Waves were then cut from 8 flows to
3; whether that was the cause is not established.

## Links

The share of all sampled links that the map holds is near 100% for any map, so only links whose far end
one trace met are counted. Counting by confirmed aliases alone gave 85% where the audit gave 98%: a wire
was there, under another interface of its near router. Routers with a common successor now count as
one, and the strict count sets the interval's low end. It still leans high: a `medium` map with 95.3%
of links scored 99.3%.

## Again, for paths that list their branches

The design above is that of the first release. It needed the planner's path while the round ran, and
its link figure claimed 99.5% on real operators' graphs where the audit gave 96.8%. Paths now get
their branches in the builder, so the sample knows no path. It lists each hop's branches by the
multipath stopping rule, and the builder judges.

### Paths

Each verdict was compared with the emulator's truth, pair by pair.

| verdict | right paths called wrong | wrong paths found |
|---|--:|--:|
| a listed address is missing from a hop that was searched to the end; 6 `small` maps, stopping at 5% | 64 of 381 | 27 of 33 |
| the same, where the path's own branching makes that a chance under 0.3%; 3 maps, stopping at 0.5% | 27 of 623 | 16 of 27 |
| and answers that the path does not list take their share of the flows | 5 of 623 | 14 of 27 |
| the last, on `medium` cut to 25,000 prefixes | 6 of 585 | 27 of 45 |

The first failed because maps list rare branches, learned from other pairs. Confirming them all would
take about a thousand probes a pair, many at hot routers.

So the test finds about half of the wrong paths, and the interval must allow for that. The share of
all claims that it could have refuted is known: 0.36 in the last row. If a wrong path makes two false
claims, that gives a power of 0.59, and 0.60 was measured. On a `small` map it has been as low as 1
in 11, with the errors at hot routers; the wide interval of a small sample covered that.

With `--rough`, `high` fell below the truth in 3 of 15 rounds. The likely cause is that links fail
after the sample, and the audit accepts either route. `high` now counts half of the refuted paths.

One probe a pair at hot routers was still 13% of the hottest one's load, and refutes nothing. The
sample now skips a hop where it expects one: 2.7% on `medium`, where it takes 4.9% of all probes.
Searching a pair's hops side by side ended it after 30 s on `small`, not 53 s.

### Links

Of 1,426 addresses that one sampled pair met, the map had never heard 2, while it lacked 1.6% of the
links. Half of those were ways back in loops, which random traces hardly cross. The map's own rare
finds say more:

| map | links | missed | addresses that at most 3 flows met |
|---|--:|--:|--:|
| six `small` ones, two on operators' graphs | 1,076-1,409 | 8, 32, 25, 23, 29, 18 | 10, 35, 19, 17, 18, 11 |
| cut `medium`, twice | 5,966; 6,009 | 96; 45 | 54; 47 |
| the same on operators' graphs | 8,458 | 139 | 110 |

Chao's estimator, from addresses met once and twice, gives a tenth to a half of the missed links: it
is a lower bound, and the planner's probes are far from independent draws. The low end takes 2.5
missed links for each lucky address, after a Poisson margin. That factor is fitted to this planner.

### Result

`small` seeds from 201, which were not tuned on, and `medium` seed 11 a little earlier; virtual time.

| network | rounds | paths: held; mean width | links: held; mean width |
|---|--:|---|---|
| `small`, `plain` | 25 | 25; 16 points | 24; 4.6 points |
| `small`, `operators` | 12 | 12; 24 points | 12; 4.9 points |
| `small`, `rough` | 25 | 25; 23 points | 25; 5.8 points |
| `medium`, `plain` | 1 | 1; 10 points, around 94.3% | 1; 1.5 points |

The aim for paths at `medium` was 6 points, and is missed. The width grows with the error rate, since
the low end divides it by the power.
