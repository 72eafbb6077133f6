# Results have a time

## Problem

Saved results had no time, so each step judged a silence at once, by whether its vantage had lately heard from far enough. That missed
[far outages](../bugs/far-outage-is-not-waited-out.md), [outages toward some targets](../bugs/outage-toward-some-targets.md), [two steps altogether](../bugs/sorting-trusts-an-outage.md), and
every refusal or loop that passes. Any route change made a shard start over, so long rounds [tolerated small ones](../bugs/small-route-changes.md).

## The clock

A shard's clock is monotonic, and starts at Unix time or at its last saved result, whichever is later. Slots are on that clock, and the agent puts the slot
and the wait into the result. Stamping results in the shard was the first plan. It leaves those without a time that a predecessor leased, and receipts too.
A successor whose clock is over 40 s ahead asks again too early. Nothing else rests on the wall clock.

## Where the rule lives

| option | verdict |
|---|---|
| each step waits 40 s before it believes a silence | not built: silent routers are found one behind another, so the waits would be in series |
| each step registers its claims | not built: seven hooks, and each new step must remember one. A search that an outage spoils claims nothing, and only lacks links |
| a reader of the saved results | chosen. It needs no hook, and a successor runs the same code on its predecessor's rows |

The reader must tell an outage from loss, since a false alarm costs a retrace. All figures are from virtual time, one run each, while other steps were changing too.

| change | before | after |
|---|---|---|
| three silences of one pair, answered 40 s later | | `small`: no false alarm. `field` with 1,000 prefixes: 284 traced again, 3,549 s where the first pass took 1,805 |
| ignore silences within 2 s before a reply, and routers with a learned limit (not tried apart) | that | no false alarm in 5 of 6 rounds on `field` and `rough` without failures. In the other, one prefix behind one router was traced twice more: 1,222 s for 572 |
| judge links without outdated results | 26 of 100 rounds with a random outage were wrong | 8 of 60 |
| prove doubted links anew with a suspect's repeats, and see a loop from one probe; the census changed too | 8 of 60 | 2 of 80, each with one path |
| a router 2 hops past its nearest place, by any flow, is a loop | 6,000 repeats on `small` | 9,400. Kept at 4 hops: 6,400 |

Those random outages are black holes, refusals and loops of 5 to 30 s, toward one prefix, one site or all, on a drawn network of 18 prefixes.

The repeats are 1.5 to 1.9% of a `small` round's probes, route check included, and its end comes 16 to 40 s after its last tree. The old route check alone took 23 to 93 s there.

## Wrong guesses

- That another router's answer shows every route change. A route that grows shorter gives silence or the target's answer. Only the census's old check had seen those, and 20 drawn cases failed without it.
- That outdated results do no harm to links. One probe with two answers looks like a per-packet balancer, and a silence and an answer like a rate limit. The repeats themselves caused that.
- That a proof of silence outlasts an outage. It takes 2 s. Its verdict now falls with its prefix's results.
- That confirmations could go one probe at a time. After a core link's failure they took 160 s, so they go in waves, and are short once one move is sure.
- That the route check's probes go astray alike. In one pool they took 92 s at 10 replies a second; in one for each prefix 32 s, for each router 33 s, and for each vantage 53 s.
- That a second check need only cover what was traced again. Other blocks then kept a way that had gone meanwhile.

## Tracing again

Taking dead links out of the graph was not built. Stretches, precedents and live trees hold arcs, and a moved probe does not say which link is gone. A retrace gets an empty graph and the proven links.
After three core links failed in a `rough` round, 173 of 400 prefixes were traced again, in 364 s after a first pass of 1,135 s.

Still open: retraces begin only when all blocks are done. A change on one vantage's uplink outdates every tree that shows it, for all vantages, since results are outdated by prefix.

## Tests

`tests/planner/test_rechecks.py`, `tests/planner/test_rerouting.py`, `tests/shard/test_deep_outages.py`, `tests/shard/test_times.py`.
