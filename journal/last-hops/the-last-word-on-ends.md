# The builder has the last word on ends

## Problem
The builder asked only whether a last hop had answered. With a route that was withdrawn for 30 s in every 90, 3 to 6 of 24 last hops were false and `agreed`,
beside hundreds of saved replies from beyond them. A guess at a loop was published as `likely`.

## Choice
`maps/building/ends.py` withholds an end in four cases, all from saved rows.

| rows | reason |
|---|---|
| `outdated` without a later `retraced`, unless the target answered right behind its last hop | `unstable` |
| a flow that met the last hop and also went on (`contradictions.py`) | `unstable` |
| a loop of two readings that no alias settles | `ambiguous` |
| two ends of a tree without an answering target, toward which no probe drew any reply (`stops.py`) | `ambiguous` |

`planner/census/closing.py` and `way_back.py` send the probes that settle most of these first.

## A contradiction counts whenever it came
A reply from beyond that came *before* the end was found fits a lasting withdrawal too. But under a flap each later look agrees with the false end by the flap's duty,
so three agree once in 27 times. A prefix that is withdrawn for good in mid-round is therefore `unstable` as well.

Replies from further away that are not from beyond had to be told apart. Each rule came from a true end that was withheld, on six `small` rounds, or a false one that stood.

| exempt | why |
|---|---|
| a flow whose probe expired at two addresses up to the last hop, or twice within a second | per-packet branches |
| an address seen before the last hop toward any prefix that ends there | the same, with few samples |
| an address that came back in a flow, if all its replies lie within 40 s | a passing loop |
| up to two replies that eight later repeats refuted | the same |
| for a loop, its members in results that are not outdated, or in a flow that met no other loop | its own turns |
| an address that the vantage has met no further away than the last hop | a passing loop that left one reply |
| a reply from before its flow first met the last hop, if no link leads on from that | a way that got shorter, into the same router |

What failed:
- Sharing "it came back, so it is a loop's" among the prefixes of one last hop. One prefix that truly loops then cleared all its neighbours' false ends.
- Knowing a loop's members by replies within a second of the last hop's return. It withheld 8 true loops through silent routers on three maps.

## The last look
Counted on 90 drawn rounds with holes, refusals and loops that flap, with periods of 20 to 300 s. The first row is of 60.

| | rounds with a false last hop |
|---|--:|
| contradictions, and one look at 80 s | 15 |
| five looks, 8 s apart, for each last hop, origin and ending; loops read by their first turn | 5 |
| and the rules above, with every alarm saved | 0 |

Looks at 0, 40 and 80 s are all in phase with periods of 20 and 40 s. On 60 further seeds one round had two false ends. Of 65 more, all with loops that flap, one had two and six had false links.
In that one a prefix truly looped further on. Both loops' results were current, so the true last hop passed for a member of the false loop, also for a dark neighbour. That is open.
A probe that has expired at two addresses, neither of them the last hop, in results that are both current, would have refuted one of the two.

- Probes past a silent end cost no reply, but the budget charges them to a router that may never be heard. Without the flow's last reply that is one account for the origin, of 42 probes a second: 2,000 prefixes added 48 s.
  With it, each last hop has its own. Past 1,000 prefixes of one last hop only a sample is asked.
- At first any change raised an alarm. Under churn the look then found every way that had grown a hop longer, and each cost a repair at the round's end. Now the last hop must still answer in its place.
- `plain` 7101 took 211 s and 282,981 probes before, and 210 s and 285,578 after. A drawn round of 24 dark targets went from 90 to 98 s.

## Loops
Withholding every `likely` loop would have cost 2.7% of the loops, and most small maps their gate. The census alone, on `plain`, `field` and `operators` with 60% of prefixes looping:

| | loops | `likely` | of those, wrong |
|---|--:|--:|--:|
| before | 51,717 | 2.7% | 5 |
| with probes toward the other end of the last address's link | 21,552 | 0.95% | 5 |
| and other ways in for those too, and bundles allowed for | 30,190 | 0.3% | 5 |

If `c` is the way back into `a`, the far end of its link lies behind `a`, and both ends are routed and guarded alike. So `a` answers on the way to that end, just where the way to `c` stops.
The first form of that test took one lost reply on the way to `c` for its end, and gave one false last hop. Now every way to `c` must stop short.

All but one of the wrong ones had no other prefix's end in their favour. That one was read as ending in a new router.
At first all were withheld. Then `plain` 810522 missed its gate with 6 ambiguous ends, 4 of them in one loop, and 5 more of 48 calm rounds lost 2.
So a way back stands as `likely` if other prefixes end at that router and none at the other. Over 900 such loops were right before the new probes, and none wrong. A full-size round may still find one.

## Stops
`disputed` is 4% of a map, nearly all of it one router with two ways in, so it cannot be withheld. Only those are, for which the planner asked the way to one end, down to two hops before it, and no probe toward either drew any reply.

- Counting only the addresses' own replies withheld ends that the planner had ordered by Time Exceeded.
- Taking routers that all ignore probes for guarded withheld every drawn last hop behind a diamond, though no generated network had such a case. Hence the two nearer probes.

## A loop behind loss
Behind two links that lose a quarter of the packets, a loop at hop 11 was published as `dark` at hop 17. A dark end is now `unstable` if its own flow has met that router in three turns up to there. Twice is a router that is passed twice.

## The pinned round

With the closing looks and the other fixes since 66c9476b, the round in `tests/simulator/test_costs.py` went from 154 to 188 s. Its probes stayed at 70,700, and its hot load went from 1,803 to 1,759.
Its pin moved from 125 s with a slack of a half to 188 s with a slack of a quarter.

## What the storms found

| storm | what was withheld | cure |
|---|---|---|
| 62, 238 | A dark end before a silent router, as `unstable`, because flows on a longer branch went on past it | A reply from beyond does not count if another flow drew silence there in the same second, and such flows did on four occasions between the first and last such reply, or right before and after one. The one second was too little: a second reader got a false end with it at a flap's edge |
| 79, 277 | Ends at the vantages' own gateway, as `ambiguous`: no router lies before it that could answer | Silence on the way to a first hop shows no guard |
| 300 | An end with two ways in, as `ambiguous`, because the probes toward it took a shorter branch and all went past it | No guard is assumed where the router before the end answers Echo Requests |
| 25 | A loop through a silent router, whose last hop answers from two addresses that nothing ties | None. The storms now accept an `ambiguous` target if it truly loops, a candidate is right, and the same round without faults says the same |

A first version of that last rule did not ask for the round without faults. It would have hidden a bug, by which an agent's short absence left a loop `ambiguous`.
