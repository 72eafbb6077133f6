# Asking a link whether it works

## Problem

A drain takes a link's flows just as a failure does, so planned work gave `link_down` and paged people. A link that had fallen idle was not watched at all.

## Design

Real routers keep a direct route to a working link's subnet, and others route that subnet to its nearer end. So a probe to one of its two addresses crosses the link, whatever its metric.
The emulator routed addresses by their routers and kept those of failed links, so it had hidden this. It now has `Quirk.CONNECTED`, and the monitor must be right with it and without.

`monitor/visits.py` traces an address, `inspections.py` reads the traces, `inquests.py` finds dead routers, and `reviews.py` repeats inspections while an event is open.
The blame among lost links stays as it was, with links that work ranked last. `docs/concepts/monitoring.md` has the rules.

Considered, and not built:

- **An answer from the far address is proof.** It is on routers that drop the address with the link. Linux keeps it without a carrier, and so does the emulator. A failed member of a bundle would then page nobody, which is worse than a page for a drained one.
  A probe to an unused address of a /64 or /126 could tell the two kinds of network apart.
- **Inspect every link all the time.** That is a trace in place of one probe, for each sentinel.

## What went wrong

| seen | cause | cure |
|---|---|---|
| an inspection took 8 s and told nothing | only three silent probes may be under way to one address | one patient trace, which finds its last router by bisection; the others end at their first silence, and further ones go only to addresses that answer |
| a failed link was `link_unused` | its egress address was grouped with the working link behind it | a link is unused only once all its rivals work |
| a failed member of a bundle became `link_unused` at its review | behind a wide balancer, the two traced flows met no sibling | the map's siblings count too, unless they have lost their flows |
| an emptied link's address passed for gone | it was reached by a shorter way, and its router ignores Echo Requests | a trace ends early only at a router from which the flows go on as before |
| a changed provider gave `link_down` | the route to the origin's addresses had moved too | toward one origin, only an address that has gone is proof |
| a second failure was absorbed as idle (3 of 67 failures) | the first lay on the same paths | a link is idle only if most of its paths have no branch across it that avoids all open events |
| a drained link was "surely" down | its far address was a loopback, whose route follows the metric | being turned aside counts only for an address that is shown to be a link's own |
| a drained hub's links were down | 1 flow in 15 crosses each | a probe that has crossed is remembered and repeated |

## Figures

Virtual time. `python -m tests.monitor.test_model_of_links drawn 7000 7049`, on seeds that nothing was tuned on, before the last two cures. Half of the networks route subnets.

| 981 failures, dead routers, drains and changed metrics, a third of the episodes with two | |
|---|--:|
| failures of links that carry several origins, and dead routers | 482 |
| named | 478 (99.2%) |
| dead routers named as such, and by a link | 109, 24 |
| `link_unused`, and those of a failed link | 200, 0 |
| `link_down` for a working link that no probe could show to work | 337 |
| for one that some probe could have | 5 |

With those cures three of the five were gone, and the other seeds were not run again. All four misses are of links into a loopback. In the two that were looked at, the near router seems to pass for one with a neighbour whose link works.
Four seeds of `small` with 300 prefixes had 91 changes, all 53 failures named, and 4 such false events. Those led to the last two cures, and were not run again.

Many links that work stay `link_down` with `may_be_idle`: 40% of the drawn routers ignore probes, and without subnet routes nothing crosses a drained router's exits.

`bench.monitoring links` on two seeds, 12 failures each, one run: the median time to the event was 15 and 24 s, against 14 and 23 s before. The longest was 41 and 55 s, against 40 s. It sent 74 and 96 probes a second, against 74 and 94.
One return took 72 s, against at most 20 s; that was not looked into.

On Linux routers with static routes, one run: a drained link was `link_unused` after 14 s, and `link_down` 22 s after it then failed.

## Why links stay untold

The model now says, by the truth and by every address of a link's routers, known or not, why a working link was called down.

| | seeds 7001 to 7012, at 187c5f03 | 7013 to 7026, at 4cbc4375 |
|---|--:|--:|
| changes | 228 | 286 |
| no probe to either router is routed across the link | 37 | 55 |
| one is, but that router ignores it | 51 | 20 |
| a member of a bundle | 8 | 7 |
| only a probe to an address that no map has would be answered | 0 | 1 |
| scored as one that a probe could have shown | 0 | 1 |
| failures that were not named | 1 | 1 |

- The one that is scored as false (7013) was undecidable when it was told. A second drain, seconds later, routed probes across the link, and the model judges by the network at the episode's end. The earlier five were not found again; the seeds past 7026 were not run.
- The first miss was [a failed member that passed for unused](../bugs/failed-member-of-a-bundle-was-unused.md), which is mended. In the second (7018), two links of one path failed together, and the other way into the router between them was named in place of its exit.

Two ways to settle more were thought through, and not built:

- **A probe that passes the near router and then falls silent,** for routers that ignore probes. A link that keeps its carrier and forwards nothing gives the same packets, and that must page.
- **A bundle's member by its own address, or by flows.** No flow crosses a drained member. Its address also answers through a sibling if only one end has seen it fail, and an Echo Reply does not say by which link its request came.
