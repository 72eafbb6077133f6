# The last overruns

## The problem

About one `medium` round in three dropped 1 to 4 replies at one router. We suspected that shards'
standing parts added to the leased ones. That was wrong: most of the overruns came with one shard.

Overruns are too rare to tune on. So we logged every probe's footprint beside its true router, and
counted the routers whose bucket of 10 was ever drawn down by more than 5, 6, 7 and so on. Chance alone
makes those counts fall about fourfold at each step. Ours had a long tail, and each case in it had a cause.

| cause | seen as |
|---|---|
| A router stays in pieces, and each piece has the full pace | 48 probes in 344 ms, all booked, on two identities |
| Probes that share a guess are wrong in the same way | 12 surprises in 200 ms at a router that was already busy |
| Claims that waited at one router are released at one instant | 13 probes within 50 ms, each booked at a chance of 8% |
| Between two wide bundles no two interfaces share enough successors | a core router in 8 to 10 pieces for 15 s |

## Options

Virtual time, four seeds of `mid` (`medium` cut to 25,000 prefixes, 2,500 routers and 40 agents), one
run each. These seeds were tuned on. The planner changed between rows too, so times are only a guide.

| design | routers drawn down by over 5, 7, 10 | seconds |
|---|---|---|
| before (three seeds) | 50, 11, 1 | 67, 83, 113 |
| an identity earns half its pace; contexts by guess, with a learned chance | 42, 4, 1 | 86, 76, 98, 76 |
| a fixed chance for guesses; new contexts at 25 a second | 31, 1, 0 | 70, 67, 105, 76 |
| the same, with two thirds of the reserve | 32, 3, 1 | 70, 79, 110, 76 |
| all probes of one guess at 25 a second; identities start at 40% | 10, 0, 0 | 72, 88, 120, 96 |
| the same, but branch probes exempt | 26, 3, 0 | 69, 78, 116, 86 |
| no overdraft at one instant, and ramps that follow the delay of replies | 5, 0, 0 | 109, 113, 166, 114 |
| **trees take turns at a router; seasoned guesses go at 50** | 4, 1, 0 | 76, 91, 147, 98 |

The last two rows carry about 20% more probes, which a new search for links had added.

A smaller reserve did nothing, because the trouble was correlation and not the mean. A learned chance
for guesses did harm: where guesses were often wrong it let them go faster, just when the wrong answer
was one router. The row before the last was safe and slow. Its hot routers got 28 replies a second,
since each served one tree at a time at that tree's 25. Scrambling the order gave the rate back.

With a ledger that knew every probe's true router, four `small` rounds took 30 to 69 s against 40 to
55. So little time is left to win in the ledger. It lies in asking hot routers less.

Two more came with the planner's later searches, on `mid` seeds 3 and 7. Spot checks of one silent hop
from one vantage went at 200 a second in a seasoned context, and all met one router. Now only the census
and blind probes, which are drawn at random, may go faster than one router's pace in a context. And 16
parallel links into a loop stayed 16 identities, for each led only to its own mate. Such siblings now merge.
Twelve `mid` seeds, ten of them new, then had no overrun, and one router was drawn down by more than 7.

## Identities

Scored by replaying the keeper's input from 14 or 16 rounds. *Strays* are replies of the 20 hottest
routers outside their largest identity, at the end.

| change | effect |
|---|---|
| An address with four times as many ways in as out may be an egress | strays 490 to 289; the busiest identity 1.20 to 1.14 times the hottest router |
| A step back in a loop confers no mark | twelve routers behind one gateway's loopback had shared a budget, and set a round's time |
| The far end of a known link counts in full | the core router above is whole at 19 s instead of 29; no more false merges |
| Ignoring the mark of an address's own mate | half the strays, but the busiest 20 identities drew 1.31 times their due, against 1.10. Not taken |

## Tight budgets

With 5% of `small`'s routers listed at 10 a second, six rounds took 400 to 940 s. One such router was
busy for 400 s and gave 73 replies: every probe toward a block where it had been met cost it a slot.
Charging what those probes drew, and counting its replies tenfold in its heat, gave 236 to 469 s.

An unlisted tight router is still overrun until the back-off finds it. Nothing in a reply tells its limit.

## Many shards, many agents

- With 8 shards a cold router's first probe cost a second: a standing part of 1/16, times the 40%.
  The two no longer multiply. A round of 400,000 prefixes had ended 32,000 of them after 25 s, against 3,400.
- A shard's surprises at a router used to count once for every shard. Now they do so only as far as its
  leased part says that others ask it too. Alone, that took the round above from 134,000 probes in 25 s
  to 152,000, on a planner that had also changed. While the keeper is away, it is the less careful rule.
- With 600 agents, four trees took all 500 places for traces and waited at their own funnels, at 400
  probes a second for 70 s. With 32 traces a tree and 8 a vantage, the same stretch ran at 5,000.
- Accepting a junction further behind an aim, to spare the walk back, gave nothing: 444 and 448 s against 401.

## The tail

On real processes `medium` seed 401 sent 99% of its probes in 160 s, and ended at 327 s. One shard was
pairing a router's egresses with the routers before it, at 85 probes a second. A fixed deadline would
also cut searches that still pay, which on some seeds hold half a point of recall. So searches now stop
by their yield. The round took 193 s, with 99.49% of the links against 99.57% and 99.59%. A cap on how
often one router sorts prefixes came at the same time; with it alone the round took 263 s. These are single runs.

Dividing that search's allowance by the number of shards saved 6% of the time on `mid` seed 2 with four
shards, and cost 0.25 points of recall. It is divided by their root, which was not measured.

## Young fragments, and several shards

The independent check found `small` seed 9328, where two shards overran a core router in 4 of 9 real
rounds and one shard in none. The simulator showed it in 13 pieces at 14 s, after about 250 replies. An
allowance that is linear in replies reaches 100 a second by then, and each shard had its own first allowance.
We had also just raised that, and the fleet's ramp, for 2% of the time. Both went back.

| allowance: first, and for each reply | real rounds with an overrun | highest peak |
|---|--:|--:|
| 9 for each shard, 0.35 | 4 of 9 | 132 |
| 7 shared, 0.35 | 1 of 9 | 122 |
| 7 shared, 0.16 while shards contend | 1 of 12 | 102 |
| **5 shared, 0.15** | 0 of 14 | 93 |

The last costs eight simulated one-shard `small` rounds 24%, about 12 s each. So it applies only with several
shards, whose rounds are longer. This seed was tuned on, and a peak of 93 leaves little room. Run once side by side
on `medium` seed 401, the last row fell about 10 s behind the second, and ended at 237 s against 252.

## Bunches that no footprint foresaw

Four more causes came from the same logs, once rounds had loss, failing links, dying agents and a last map.
All are from the simulator.

| cause | seen as | cure |
|---|---|---|
| Many trees follow one new route at once, each in a context of its own | 43 probes in 0.4 s from one vantage at one hop | the [worst case](charging.md), and 50 doubtful probes a second for each vantage and hop |
| A route grows longer, and retries "past the end" all reach the last hop. A context did not learn its own guess | 10 routers overrun in one warm round with a link failure | it learns unlikely guesses. Then none in 32 such rounds |
| A census's agent dies, and thousands of prefixes start blind from the next | 2 of 3 rounds with faults | six scouts at a time. Then none in 28 |
| A replay begins at full speed on identities that the last round left in pieces | 2 of 40 warm `small` rounds | a pass takes 10 s. Then none in 80 |

The first `meridian` round overran two routers of 4 or 5 interfaces during the census. The likely cause, found by
reading and not by replaying: an identity was trusted after 500 replies divided by the number of shards, but a last
hop is asked by one shard alone.

Left for [hosts](hosts.md) to cure: `small` seed 432 without an inventory. Three hubs are joined by bundles of 16, and one answers from its
egress, so each stays in pieces because its neighbours do. It overran in 2 of 11 rounds, and the others peaked at 86 to 95. Two
rules that gave siblings more votes before such a router changed nothing.

## Before a silent router

A test for something else drew twelve ways into a hub whose only successor is silent. The hub got 272 requests in a second. Identities took only
adjacent links as evidence, so its interfaces had nothing in common. A link across a silence now leads to a stand-in. All stand-ins count as
one LAN, or the neighbours of a silent core router would share a hundred marks and merge. Ten `mid` rounds with silent hot spots kept their recall
(99.53% against 99.55%) and their hottest router's load.

## One more, unexplained

Real `medium` seed 3002 dropped 3 replies in 20 ms at a transit router, at a peak of 66 a second (commit 2ecd9e8; 1 of 39 cold and warm rounds of
that size or of 600 agents). Seven simulated rounds on that network did not repeat it. That commit counted several shards' doubtful probes as evenly
spaced. A bound from exact counts allows this, and is the test that lets 12 shards share a burst of 10. But it gained only one reply a second at the
hottest router, and in 27 cold `mid` rounds 86 routers were drawn down by over 5, against 53. So it was undone. Whether it was the cause is not known.

## Pieces, again

Real `medium` seed 5060 without `asn` overran a hub of 63 interfaces from 34 to 49 s, at up to 118 a second. The simulator repeats it in 2 of 8 rounds with four
shards, within 55 s. By then one identity has 30 interfaces and the full pace. Beside it stand two or three of about four interfaces, each with 40% of it.

Each small piece shares 3 to 7 of its 7 to 12 marks with the large one. But none is the far end of a known point-to-point link, and other routers bear them too, so they
give 0.3 to 0.6 votes where 0.7 to 1.0 are needed. [Hosts](hosts.md) are the cure.

## A back-off that renewed itself

A warm `medium` round (seed 5012, with per-packet balancers) spent 400 s at two probes a second, with 300 waiting at one router, and took 774 s. The queue's
behaviour fits a back-off that each lost reply renewed, at twice the length; its state was not recorded. Now only losses above the last back-off's rate renew it.
