# The census without a chain of steps

## Problem

Each block ran its census, then a review of all dark ends, 600 at a time, then its witnesses, and all three again for each stop.
Its bulk also queued behind every search. And nothing made an end outlast an outage: a route that was missing for 15 s was published as unreachable.

All figures are from virtual time, one run each, with `bench.census`. "Before" is 95a42c7, which has the new rank already. The reading of loops and the
budget changed in the same hours, so only the later tables show what a change gains by itself.

| the census alone | 99% of ends, s | done, s | probes a prefix | replies a prefix at the largest last hop |
|---|--:|--:|--:|--:|
| `giant/7`, before | 690 | 1,662 | 22.5 | 2.27 |
| after | 630 to 640 | 773 to 776 | 22.5 to 23.0 | 2.35 to 2.36 |
| with every second opinion, as it is now | 670 | 785 | 23.4 | 2.53 |
| `30k`, seed 31, before | 220 | 652 | 30.0 | 2.47 |
| after | 210 | 362 | 26.7 | 2.64 |
| `giant`, after | 3,400 | 3,619 | 16.3 | 2.03 |

## Design

The review was a second look at every dark end anyway. It now comes 40 s after that end was found, so it also outlasts an outage, for no further probe.
A refusal or a loop costs one reply more. That evidence is each prefix's own, since a router's lasting refusals say nothing of another prefix behind it.

Probes past the end cannot see one case: a covering route that leads to another last hop, as far away. So the last hop is asked again too, for a sample that thins out as more agree.
Second opinions used the same sample for a while (0a80493), once the block's allowance was spent or the router hot, and all other figures here are with that.
It was taken out again: a router with hundreds of prefixes could pass for the last hop of one toward which it stops one vantage. A second vantage's free probes past the end
would not cure that, since its own way to that prefix may be no longer. A drawn last hop of 2,000 prefixes now gives 4,372 replies. Not tried: one late second opinion that serves as the second look too.

The checks of far routers, by which a vantage tried to notice an outage while it was on, are gone. So are the check of each block's first answer, and the restart of a shard for a late vantage.

| change, on `giant/7` | effect |
|---|---|
| a long look books a refusal by the router's share of lost ones, and does not repeat the two nearest hops at a known last hop | 90% of ends at 580 s in place of 810. Booked chances at the hot last hop, for these probes: 2,039 to 365, and no reply in either |
| the top router asked again for every dark end while it is cool | 5,301 replies for 2,000 prefixes on a drawn network, against under 4,100 before. Hence the sample |

## What gained nothing

On `giant/7`, where the unchanged code had 90% of the ends at 590 s and was done at 776 s:

| trial | 90%, s | done, s |
|---|--:|--:|
| a pool of the budget for each hop of the long look | 610 | 832 |
| the block dealt to four vantages | 660 | 961 |
| hardly any optional witnesses or second opinions: 12% fewer replies at the last hop | 570 | 816 |
| 2,400, 1,200 and 600 prefixes under way, in place of 4,000 | 620, 630, 730 | 882, 821, 919 |
| a silence waits 150 s, and not 15, for its flow to show a router | 610 | 833 |

The largest last hop gives about 11 replies a second, and probes that expect nobody queue for 20 s and more. So the calendar binds, and I did not find which of its accounts.

On a tiny network at 10 replies a second, a vantage checked its nearest routers after 2 s without a reply, in place of 0.5 s. Those probes fell from 1,178 and 831 to 143 and 41,
but the two rounds took 940 and 880 s, against 840 and 850.

## What failed on the way

- **One look is not a rested one.** With each end reviewed only as it was found, 3 of 240 last hops were false behind a router of one Unreachable a second: the block's other probes had taken the tokens.
  Ends at a router that serves no prefix itself get a last sweep when the block is quiet. Then none of 14,400 was wrong, at five kinds of tight router.
- **Sweeps beside second looks.** Each repeated refusal made the dark ends of its router start their six sweeps anew. Sweeps now wait for the second looks.
- **Refusals that made no end.** Random outages on whole maps showed refusals of losing opinions, controls and failed inquiries as a pair's own ending. Handing each to the second looks missed some, and all after a crash.
  `Refusals` now takes every one, also from saved results, and asks again about those that the final end does not explain.
- **Outdating at once.** Behind a per-packet balancer, or at a limit, a repeat can fail though no route has changed, and that cost a second pass.

## False last hops at volume

None was found: 545,000 prefixes of `meridian` 99303 (origins of under 8,000, with the tests' prober), 125,000 of `giant`, and 30,000 each of `field` and `rough` under the real calendar.
That is too few to rule out the 1 to 3 in 2 million of earlier rounds. Where 60% of the prefixes loop, 2 loops were misread among 42,000 prefixes of `field`.

## Not done

- The largest last hop gave 2 replies a prefix even with sampled second opinions. By estimate, loops were 0.4 of those, and the samples 0.3, since they go by address and not by router.
- The census alone takes 8,157 s on `30k` of `field`. Its worst block took 704 s before and 2,154 s after: every first probe there waited at a last hop with a learned limit on Unreachables.
  Since the budget books remote refusals by their chance, that block takes 1,224 s. The whole was not run again.
- If a passing loop ends between two probes of one trace, its one or two replies stay. That pair's path then goes on with `unknown` hops: 2 of 132 random outages.
