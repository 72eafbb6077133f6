# Two false last hops behind very uneven per-packet branches

**Found by** the audit of a cold round of 600 vantages and 400,000 prefixes (`meridian` 600417).

**How it showed.** A dark target and a refused one each got an earlier router as its last hop. In their saved rows, one flow meets the same routers at several hop limits. Drawn networks with branches three or four hops apart give the same two mistakes.

**Causes.**

1. Past a dark end, only the next two hops were asked often. With two silent routers before the last hop, it answers only at the third, and only by the long branch.
2. A refusal from a router that the trace has already passed is checked for a shorter branch. But the look back, which often first meets that router, came after the check.

**Fixes.** Where the router at a dark end often misses behind a per-packet balancer, each hop of the long look gets 16 tries. The check of a refusal is made after a look back too.

| drawn ends that were wrong | before | after |
|---|--:|--:|
| dark, of 5,760 | 17 | 6 |
| late refusals, of 1,440 | 16 | 1 |

**Still open.** In the dark ends that remain, that router had missed too seldom, or the vantage had not yet noticed the balancer. Sixteen tries for every end behind a per-packet balancer left 3 of 8,640, for twice the census's probes there, and were not kept.
The large round was not run again, so it is not known whether its two ends are now right.

**Test.** `test_the_router_before_the_last_hop_is_not_taken_for_it_behind_uneven_branches` has today's bound, and none as an expected failure.

**Cost.** On the dark drawings, the census sends 7% fewer to 24% more probes. Other networks were not measured.
