# A planner of stretches, trees and one price

The first planner (last at 25b069d) had 6,800 lines and about 375 tuned constants with its ledger. It asked the hottest router of `meridian` for 135,000
replies, found 97% of the links of real operators' graphs, and listed under half of a path's branches.

Unless said otherwise, figures are from a loop that answers every probe after 0.3 s, with no budget, a census that is told the truth, the real
identity resolver, and paths scored by their spines with faces taken as right. So they leave out the census, the sample and alias probes. One run each, and all
seeds were tuned on. `mid` is `medium` cut to 25,000 prefixes, 2,500 routers and 40 agents. Any change redraws every flow, which moves `mid` by about 0.2 points of links and 1 of paths.

## The price alone, in the old planner

Replacing its hot-or-not threshold by 1 + 30 *h*² wherever it chose a hop or vantage (whole simulated rounds on `mid`):

| seed | probes | hottest router | links | paths |
|---|--:|--:|--:|--:|
| 1: threshold, priced | 546k, 537k | 2,165, 2,104 | 99.78, 99.72 | 97.9, 97.8 |
| 2 | 542k, 541k | 1,661, 1,611 | 99.68, 99.62 | 97.1, 97.7 |

That is within noise. The price pays only in a planner that has a choice of hops, which needs a forecast of the flow's way.

## What a path is written as

A tree of next-hop sets for each class would be the simplest to read, at about 55M steps for `meridian`. We kept one flow's path for each pair, as in format 2,
and let the builder widen it ([branches](branches.md)). Old maps then open unchanged, and the builder has the round's final aliases where the planner has early ones.

## Which addresses are one router

| nodes | `small` paths, 4 seeds | `mid` 1 paths |
|---|--:|--:|
| the truth | 95-97 | 92.6 |
| the budget's identities | 40 (one seed) | |
| those, where two addresses share a successor | 64-92 | 78.2 |
| those, where they share two, or are parallel | 88-94 | 90.8 |

Generous identities merge adjacent routers beside egresses and loopbacks, which puts cycles in a tree. Three further steps, each found by printing wrong paths beside the truth:

- A merge of parallel links is undone when one leads somewhere new, and a spine follows measured links where it can. `mid` 2 went from 89.6 to 95.9%.
- One shared successor was enough if its router had another way in. Dropping that gave 1.2 and 0.7 points of paths and 0.4 of links on two seeds, for 6% more probes.
- Last hops have no successors. Merging them by identity joined different leaves of one network. They now merge only when one tree ends at both.

## How far a reply reaches back

We first took a bridged step as doubtful only by its stretch's novelty. Checking 103,000 such steps against the truth showed that what matters is the
fork's own doubt, times a factor that grows with the hops from the fork to the reply. Steps that were wrong, where the fork's doubt was over 20%:

| hops to the reply | 0 | 1 | 2 | 3-4 | 5-7 | 8 or more |
|---|--:|--:|--:|--:|--:|--:|
| the reply is in the tree | 0.0% | 0.0% | 1.7% | 6.8% | 9.4% | 9.6% |
| it is not | 0.0% | 0.2% | 0.5% | 1.4% | 3.5% | 6.9% |

Every way to a prefix converges, so a reply in the funnel confirms little but a hop count. How often the stretch had been seen hardly mattered, nor did the path's own chance.
`CONVERGING` and `OFF_TREE` are this table, and so are fitted to our generator. It cost 0.4 probes a pair, and took wrong core hops on `mid` 1 from 110 to 28 in 6,000 paths.

## The search

| change | effect |
|---|---|
| the MDA for every router with a new arc | the start: `mid` 476k probes, hot load 4,028 |
| an arc's flows counted over all trees | 419k, 3,249 |
| a silent next hop is not placed by asking a hot router before it | hot load 4,969 to 2,112 beside a silent hub |
| twice the flows for a stretch; a tenth of the miss chance; stretches of 6; four times the patience | links 98.3 to 98.75, 98.4, 98.7, 98.3 (ten `small` seeds). No knob reached the gate |
| egresses get keys of their own and are paired; flows halve at familiar routers, double on small graphs, and stop when their misses are dear; no price below a 40 s round | together: `small` links 99.4. Not measured apart |
| each router at its own pace, not in waves for the whole tree | the last search probe on 150 agents came at 132 s; the round had taken 255 s |
| loops also followed along branches that other trees found | real graphs: 97.7 to 98.4% of links |

Before flows fell with familiarity, a network of 300 agents and 150 core routers spent 2.5M of 4.2M probes on the search, 20,000 of them at one router. A price relative to
the hottest router cannot stop that: the search makes the hottest hotter, and all prices fall.

A Python detail cost a tenth of a point of links for a while: `hash(-1) == hash(-2)`, so the keys for "tested" and "has no faces" were one.

## Egresses and faces

A hub with 10 ways in and 24 egresses showed 71 to 82% of its links (whole simulated rounds, four seeds).

| change, each on top of the last | links | probes |
|---|--:|--:|
| pair ways in with egresses after the tree's search, not when an arc is first seen; count one router's egresses as one bundle | 83-91% | 5,100-5,400, from 5,600-6,200 |
| also bundle egresses that lead to one router | the same | the same |
| key each pairing by the way in's own address | 100% on five seeds, 99.3% on one | 5,400-5,800 |

The wrong guess was that the egresses lacked a common identity. The ways in had one: they all lead to the same addresses, so the keeper pools them, and one claim stood for all.

For faces, a link into an address that may hide its ingress is now crossed by each kind of vantage, and each interface of a tentative router is paired with each face.
A diamond into such a router looks just like parallel links, so its routers had been one node, with one link to each face.

| | probes | hottest router | links (least) |
|---|--:|--:|--:|
| `mid` 1-3: before | 397k | 1,975 | 99.23 (99.03) |
| after | 404k | 1,902 | 99.44 (99.38) |
| `small` 1-10: before | 82k | 1,531 | 99.50 (99.09) |
| after | 83k | 1,457 | 99.58 (99.09) |

That is about the size of the noise. Real graphs (one seed, midway) stayed at 98.2%. Tried and dropped, on `mid` 2 and 3, against 402k and 99.40%:

- Every link crossed by each kind of vantage: 406k, 99.28%.
- No search from an egress that shares a /120 with its next hop: 398k, 99.33%. Consecutive /127s look the same.
- Every arc into an egress or a shared address keyed by its near address: 412k, 99.28%. Into egresses only, on `mid` 1-3: 399k, 99.40%.

A vantage that hangs on a silent last hop waited 11 s at that hop in each of 13 attempts at a graft, in turn. Rounds of `mid` then ended after up to 400 s. Without that wait they average 126 s.

## Takeover

After a crash at 30% of a round of 600 prefixes, two thirds of the repeated probes were the sample's, whose pairs are all under way at once. A successor now takes
their saved flows and results: 1.16 times the probes became 1.06 to 1.09. Searches of routers with one next hop are saved as they end. On six networks,
crashes at 30, 60 and 90% cost up to 1.11, 1.17 and 1.05 times the probes. In the worst, half of that was searching again, and a quarter sorting again.

The links that one successor lost were behind a tail that had been grafted on another class's tree. We found no search that was saved too early.

## Sorting

Half of the missed links belonged to classes that were never found. In order of discovery:

- The last network was taken from any last hop's address. One numbered by the provider put the door in the core, where grafts also drew 2,000 replies from one router.
- A stranger was confirmed from other vantages, which lost every class that differs for few. It is now confirmed from the same one.
- A stranger with a shorter path has ended before the test's hop, and silence counted as no evidence.
- Tests built from spines inherit their errors: 676 of 25,000 prefixes were misplaced, and 95 once each test had to give the right answer for both trees.

On `mid` 3, classes that were not found fell from 28 to 0 of about 110, for 16 duplicate trees.

## What is left

- Sorting is 12% of the probes, nearly all of it confirming that a balancer is no stranger.
- Forecasts are over half of the planner's CPU.
- On real graphs the missed links lie on ways that 1 to 5% of one or two vantages' flows take.

## Targets without an origin

Blocks by address mixed up to 27 origins, far more than sorting's 8 classes: `small` `crowded` had 69% of its paths right (seeds 1 and 9, virtual time, no budget).
Now the census runs on those blocks first, and its last hops make the blocks that are traced: 99.7% and 99.3%, with a third fewer probes, the census included.
The price is that tracing starts only when the shard's census has ended. One tree for each last hop would need no guess, at about three times the trees.

## Serial tails

A real round on separate machines sent 2 probes a second for over 160 s at its end. A graft tried 13 flows one after another at a door that none passed, each waiting out
silences, and again whenever the border moved. Flows now go in waves of 1, 1, 2 and 8, and a missed door gets only the full walk after that.
A vantage inside the target's network also seemed deaf, as it was checked with the very flow that ended before any router. Checks now use a flow that has answered.
