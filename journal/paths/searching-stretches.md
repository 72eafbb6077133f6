# Searching each stretch once

## The problem

At full size the search sent 29M of 125M probes, and drew 27,500 replies from each of the 20 hottest core routers. Those have some 43 onward links.
With 60 vantages and 300 origins, 57% of its probes went to stretches, 17% to forks that other trees had already found, and only 21% to new arcs.
Any four routers in a row that no tree had had got about ten flows, and past a hub each customer makes new ones.

Unless it says "simulated", a figure is from a loop that runs the real planner, identities, builder and audit without calendar or agents. Each router answers 50 a second there.
Cuts of `medium` stand for large rounds. Their trees were weighted as if they had 8 to 15 times their prefixes, and on `hubs` the routers as if they had four times their load.

| name | `--set` |
|---|---|
| `hubs` | `prefixes=1200 routers=900 origins=160 transits=16 core_routers=12 tier1s=2 agents=40`, 2 shards |
| `origins` | `prefixes=1200 routers=500 origins=8 transits=12 core_routers=12 tier1s=2 agents=24` |

## The design

A *stretch* is a router and another one further on. Part of a shortest path is a shortest path, so the branches between the two are the same for every class.
A tree claims its router's stretches to the next five. The first that nobody has claimed sets the flows: five, three or two, as most diamonds are short.
Shards also number each router's searches through those claims. The worth falls with that number over the router's arcs, so they end however many classes come.

Two cases need more, and drawn networks found both.

- **A class that lacks a side which another of its block has** sends flows until it has that side, or enough to refute it. Else the map lends it.
  Those flows ask the balancer too. Where the map keeps it in pieces, a reply of the next hop names no link and counts for nothing.
  A class of another block [sends four](../bugs/a-class-was-lent-a-side-that-it-never-took.md), which came after the figures below.
- **A router with only one known next hop** gets 16 stretches in full, whatever that hop's price. A peering round a hub lies on just one of them.

## Result

One run each, with the same builder. Seed 41 of `hubs` was used to tune the second case.

| network, seed | search probes | at each of five hubs | links, % | paths, % | branches, % |
|---|--:|--:|--:|--:|--:|
| `hubs` 41, before | 87k | 862 | 99.67 | 99.5 | 96.7 |
| after | 45k | 494 | 99.48 | 97.6 | 93.7 |
| `origins` 41, before | 118k | 1,006 | 100 | 99.3 | 97.8 |
| after | 53k | 562 | 99.86 | 99.5 | 95.5 |
| a cut of `small` 8112, mean of five draws, before | 43k | 1,271 | 100 | 99.6 | 98.3 |
| after | 25k | 961 | 99.86 | 99.5 | 97.6 |

One simulated round of that last network had only 98.3% of its links: one way into a router that answers from its egress was not paired with 15 of its ways out.

The aim was a third of the probes and a fifth of the hubs' load. **These networks reach about half of the probes, and 56 to 76% of that load.** The rest is mostly new arcs, and flows that go astray on the way to them.
The part that was cut grows with the classes, so a full-size round should gain more. None has run.

## How few flows will do

Each row has the same 48 rounds: 28 `small` `operators`, 12 `small`, and four of each cut with `operators`. They ran before the second case was added.

| worth of a stretch; miss of a bundle's link; factor at known forks | search probes | at each hub | links, % | rounds under 99% | branches, % |
|---|--:|--:|--:|--:|--:|
| 32, 8, 4; 3%; 4; taken | 41k | 796 | 99.77 | 0 | 96.5 |
| 32, 8, 2; 6%; 2 | 36k | 703 | 99.70 | 1 | 96.2 |
| 16, 4; 6%; 2, and half the patience | 32k | 620 | 99.69 | 1 | 96.3 |
| 16, 8, 4; 10%; 2 | 32k | 631 | 99.65 | 2 | 96.2 |
| 8, 2; 10%; 2 | 28k | 581 | 99.62 | 4 or more | 95.9 |

A small map misses the gate by one bundle, so the first row stays. A large map could afford the last. The worst round had 90.2% of its paths right in the first row, and 91.3 to 95.5% in the others. Those were not examined.

## Lending

I expected the lost branches to need flows. But set against the truth, most had been measured, and the reader left them out. Means of saved maps, 2,000 pairs each:

| the reader | paths | branches | |
|---|--:|--:|---|
| gives a tail its base's steps at routers that other origins' paths pass, if neither end is numbered like the last hop | +0.05 | +1.5 | taken |
| the same, whatever the far end's address | -2.4 | +1.7 | |
| and whoever passes | -10.9 | +1.7 | |
| leads a branch on where its two best ways are the sides of a diamond | 0 | +0.4 | taken |
| leads it on by a way that only touches the reference path | -0.4 | +0.3 | |
| makes a diamond of two trees' ways between the same routers | 0 | under +0.1 | |
| needs 3 nats, not 2, to refute a side | 0 | +0.5 | listed false sides of a drawn fork |
| counts flows to one address once | 0 | +0.2 | needs a column that the builder has freed |
| has the true aliases | +0.3 | +0.6 to 1.5 | |

A link that a crowded balancer leaves out is now wrong for the tails as well as their base. That cost one simulated `small` map 2.1 points of paths.

## Smaller changes

| change | gain |
|---|---|
| A tail stops tying an entrance once a flow has met what follows it | 5,000 probes became 1,100, on two networks of one shape |
| Addresses that share four next routers make one node, though each lacks another. With fewer flows, a drawn balancer had fallen into pieces | 0.4 points of branches on one map of eight, for 0.1 of paths |
| At most two flows at once go to the target's own address, where probes take turns | not measured; simulated `small` rounds had waited 28 to 194 s there |
| A warm round fetches a known fork again only for trees with 32 times as many paths | that step: 7,200 probes to 4,200, for 0.2 points of branches |

## What failed

| idea | result |
|---|---|
| Aiming from the nearest of four vantages, or from those whose flows had passed | under 5% of the probes. By the truth, even the best vantage raises hits only from 61 to 74% in transit, and from 42 to 69% in the origin |
| Not waiting for the flows of the router before | 12% more probes, and no shorter round. On simulated `small` 11, 97% of the trees were written after 88 s of 448 |
| Fetching every known side for large trees | 2 to 5% more probes, and no more branches |
| Letting any later class doubt any known side near its end | twice the hubs' load on `small` 1 |
| Sixteen times the searches for a way round any next hop | the hubs' load as before: 886 on `hubs` 41 |

Warm rounds still search as cold ones do, since a new link need move no old flow. A way round a hub could be sought one hop past it, without a reply of the hub's. That is untried.

## Sharing a router's first viewers

The look for reply sources sent 4% of a full-size round's probes. Each shard wants twelve vantages to have met each router, so I let one shard's twelve serve all.
With 200 vantages and four shards that saved 4% of the step, and nothing of the round. Three in four of its replies come from routers that answer from their ingress. It was not kept.
