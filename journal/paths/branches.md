# Listing every branch

All figures are from the simulator, one run each, on 3,000 random pairs unless said otherwise. `mid` is
`medium` cut to 25,000 prefixes, 2,500 routers and 40 agents. Rounds were saved once, and only the builder
and the reader changed. Every network was used in tuning, but for the last three of the result.

## The problem

A path listed only what its own vantage had seen: 34 to 41% of the branches, and it held 10 to 13% of
traceroutes. The saved results already held most of the rest, toward other prefixes or from other vantages.

## What each source gives

These are from a prototype on two `mid` rounds of the first planner, with true aliases given, 2,000 pairs.

| the path has | paths right | branch recall | held |
|---|--:|--:|--:|
| its own replies | 96.9, 96.7 | 42, 34 | 13, 10 |
| parallel links | 97.4, 97.4 | 58, 48 | 36, 29 |
| and its tree's steps, from any vantage | 97.0, 96.0 | 79, 70 | 59, 56 |
| and whole diamonds, with the next hop as context where the /48 changes | 95.2, 87.9 | 86, 82 | 77, 76 |
| the same, with steps only from two replies of one flow | 95.5, 94.0 | 78, 75 | 63, 63 |
| only a diamond's first arc, and then other trees' ways to the spine | 96.4, 93.5 | 95, 96 | 86, 87 |

Copying whole diamonds failed at borders. Both exits are right there, but the neighbour carries each on
toward the destination, not toward the node where they once met. Its first arc is safe, and the rest is a
separate question. That also needs no guess at ASes from addresses, and no matching of whole ways: a
diamond is just (arc, node ahead, other arc).

A single reply from an address with one link into it names that link. That is worth 7 points of recall.

## Diamonds

| rule | effect |
|---|---|
| the node ahead must lie after the fork; at first any node of the path counted | 90 to 96% of paths, in the prototype |
| a diamond's sides rest on replies, not on inferred spines | 93.4, 92.1, 90.8 to 96.4, 94.1, 94.7% on three rounds, together with dropping inferred steps beside measured ones |
| trees whose flows all took one side count against it | 92.5 to 94.0% on one round, for 2.6 of recall; on another, nothing for 0.6 |
| both sides must be known in one tree, not only their first arcs | up to 0.5 gained, for 2.3 to 2.6 of recall; not taken |
| sides that were never seen together, joined through a third | under 0.3 either way |
| looking 4 or 8 nodes ahead, not 6 | 4 loses 1 to 3 of recall, and 8 gains nothing |

## Where a branch goes on

This is the largest source of wrong paths that remains. Each row is against the one before that was taken.

| the arc must | paths | recall | |
|---|--:|--:|---|
| lead both furthest along the spine, and to most of its nodes | +0.4 to +0.8 | -0.1 to -0.3 | taken |
| lead to all the nodes that any arc does | 0 to +0.3 | -2 to -7 | |
| lead to two of them, or to the end | 0 to +0.8 | -0.5 to -1.4 | taken |
| lead to three | -0.1 to +0.2 | -1 to -4 | |
| lead to the nearest too | 0 to +0.5 | -2 to -6 | |
| be the base's, before a graft | 0 to +0.7 | +0.4 to +2.2 | taken |

Learning the ways from walked spines as well as from trees gained nothing, and was removed.

## Nodes

The budget's identities merge 133 routers too many among 2,292, mostly the two parents of a router that
answers from a loopback or its egress. Confirmed aliases leave 1,776 too many pieces. One false merge near
a vantage costs 2 points of paths, and a false split costs only a few branches.

| aliases | paths right, on three rounds |
|---|--:|
| a common successor, unless alias probes object | 88.2, 74.5, 83.6 |
| and unless the budget has them apart; a counter alone is no objection, for some are per interface | 90.6, 90.5, 88.0 |
| the same, after the diamond rules above | 93.9, 92.8, 92.4 |
| and the successor must be a proven ingress, or one of two | 96.7, 92.8, 94.8 |
| and with the faces and crowding below | 96.8, 95.7, 95.2 |

On `mid` seed 5, only 90.2% of paths were right, and 215 of the 245 wrong ones had right spines. Three
siblings, which the budget had pooled, all preceded one router's egress addresses, and those passed for
ingresses. But each sibling had its own link to another neighbour. An address now joins nothing if two
routers before it reach one node by separate sets of links, each seen from three addresses. That gave
94.8% there. On nine other networks it left the paths' share as it was, and cost up to 0.2 of recall. Sets of two did the same
on the six maps where I tried them. Another 2.5 points of that map are one false diamond at a tie between two providers, and remain.

A router that answers from its egress is parted by its next router, so the reader has no case for it. The
price is that its fork must be learned from each router before it.

## Faces

Faces that stay apart look like a fork, and then every vantage is shown all of them. So this matters more
than it did: one such router cost 3.5 points. Pairing by any common next *router* merged different routers
and cost up to 9 points, until pairs with few viewers were made to show a second sign.

## Crowded balancers

A balancer uses at most so many next hops, so a bundle can be whole toward one node and cut toward another.
A link is listed at a fork of more than 16 only if one tree took it beside all the other arcs. Checking the
arcs in pairs missed three-way forks: 93.3 against 95.2% on real operators' graphs. A loopback hides its
bundle's width, so links that many flows missed beside an arc are dropped too, which gained 1.3 points on
one round. About 1 point is still lost at hubs, where the map lacks one of the arcs.

## Per-packet balancers

The first table of merging branches guessed from doubted links alone, and on operators' graphs it cost 1.7 points.
Without one, a drawn diamond of three per-packet branches has 94% of its paths right: a path lists one branch and
another's interface at the merge. The table now joins only interfaces that took turns at one hop of one flow. The
diamond has 100%, and four `small` rounds with 2% per-packet balancers (simulated, seeds 21 and 22, `plain` and
`operators`) have the same accuracy with it and without.

## Silent hops

With spines alone, 75,000 paths had no false silent hop between two right ones. Branches made it 13 in 60,000. Those that I read had
wrong spines or a false longer branch: with more addresses at each hop, the neighbours are more often right.

| rule | false silent hops | cost |
|---|--:|---|
| `unknown` if the tree's flows all left the spine somewhere | 13 to 6, of 60,000 | 0.07 of paths |
| follow the flow with the fewest silences, not the longest | 12 to 8, of 75,000 | none; held rose by up to 2 |
| keep a silence at the spine's distance | 8 to 4 | up to 0.2 of recall |

Doubting every silence that its own tree or base did not measure would cost 4 to 15 points of paths.

A real `medium` round still had 4 in 10,000 paths. I tried these on five saved maps (390,000 pairs; costs
on 3,000 pairs of each, in points). They spare a silence that the vantage met toward the prefix or its tree's.

| rule | paths with a false one | with any untrue one | cost: paths | recall |
|---|--:|--:|--:|--:|
| none | 33 | 370 | | |
| `unknown` where the spine answers | 9 | 320 | 0 to 0.4 | 0 |
| `unknown` where the next hop has a branch that passed no silence | 0 | 263 | 0.3 to 3.9 | 0 |
| leave those branches out of the next hop; taken | 0 | 370 | 0 | 0 to 0.9 |
| the same, also where the silence was met | 0 | 370 | 0 | 0.05 to 0.9 |

The rule taken makes no silence truer. Those paths are wrong as before, but no longer show a right hop
after the silence to vouch for it. As built, a vantage's own reply from a branch left out also puts the
silence in doubt, which costs up to 0.2 of paths. Five further maps without link failures
had no false silent hop in 100,000 pairs each.

One audit then found two that the vantage had *met*, because its probe had gone past the path's end.
A false detour and a true short cut had tied with the spine in price, and won by length. A silence on a
branch and one after a branch now each cost more, which removed both and moved nothing else by over 0.1.

## Result

On rounds of the present planner:

| network | spine: paths right | with branches | branch recall | held |
|---|--:|--:|--:|--:|
| `mid`, seed 1 | 95.3 | 96.7 | 92.4 | 86.1 |
| `mid`, seed 2 | 96.6 | 97.8 | 91.3 | 82.2 |
| 150 agents, 10,000 prefixes, seed 12 | 97.6 | 96.3 | 92.5 | 88.0 |
| `mid` `operators`, seed 2 | 97.5 | 95.0 | 90.0 | 85.2 |
| `mid` `operators`, seed 4 | 97.8 | 96.8 | 90.9 | 84.8 |
| `medium`, seed 11 (5,000 pairs) | 97.6 | 97.3 | 95.7 | 89.5 |
| `mid` with 10,000 prefixes, seed 21 | 97.7 | 97.9 | 91.5 | 86.1 |
| the same, `operators`, seed 22 | 97.7 | 97.2 | 90.8 | 87.1 |
| the same, `narrow`, seed 23 | 93.7 | 92.8 | 91.0 | 85.6 |

Branches gain paths where they explain an answer that had put a silence in doubt. One prefix in the wrong
tree lends its steps to all the tree's members, which cost 1.4 points on a tiny network; nothing guards against that.

One path takes 4 ms, and 7 at the 99th percentile; 10,000 take 1.5 s on operators' graphs. On synthetic
findings of `meridian`'s size, which have no forks, learning takes 9.5 s on two threads.

## Support for a diamond

With the new planner, real `medium` rounds had only 94.4 to 95.5% of their paths right. On two saved rounds that missed the gate, over 2 points came from diamonds that
some trees contradicted. Rebuilt with less weight for a tree that took both sides (3,000 pairs each):

| nats | `mid` 5: paths, recall | `small` `narrow` 21 |
|--:|--:|--:|
| 4 | 94.7, 89.0 | 95.0, 96.8 |
| 2 | 97.3, 90.6 | 95.0, 96.7 |
| 1, taken | 97.3, 90.5 | 97.1, 93.8 |
| 0.5 | 97.2, 89.0 | 97.1, 93.1 |
| no diamonds | 97.1, 68.1 | 97.3, 72.3 |

## Wrong paths by cause

Three real `medium` rounds had 94.6 to 95.9% of their paths right. Each wrong path of 6,000 was set against the truth: first its spine, router by
router, and then the first false edge of its graph, by where that edge came from. In points, on those three rounds:

| cause | before |
|---|--:|
| an inferred step, where the same tree had measured another | 0.6 to 1.6 |
| an inferred step that nothing contradicts, nearly all in blocks of under 64 prefixes | 1.0 to 1.8 |
| two routers in one node | 0 to 2.0 |
| a false diamond, or a false way on from a branch | 0.2 to 0.4 |
| a true silence in doubt | 0.3 to 0.5 |
| a wrong class | under 0.1 |

I had expected diamonds and classes. But the errors come in lumps: one false node next to a vantage, or one lost step in a large tree, costs 1 to 2 points.
Each row below is on top of the rows before, on saved rounds. The figures are means of six to ten: those three, and simulated `mid` ones of
`plain`, `narrow`, `crowded`, `operators` and `field`. All were tuned on.

| change | paths | branch recall | |
|---|--:|--:|---|
| drop a spine's arc where the tree's flows all took another, if that one gets to an end | +0.36 | -0.1 | taken |
| a grafted path has its base's measured steps, up to the graft | -0.06 | +1.3 | taken |
| follow the base wherever a branch goes | -0.28 | +0.4 | |
| no routers are joined by an address whose identity has an egress | +0.24 | +0.3 | taken |
| no doubt about the silences of a path that was so repaired | +0.4 | 0 | taken |
| a branch's way on must lead to more of the spine than any rival | +0.2 | -0.5 | taken |
| it must have no rival at all | +0.1 | -2.0 | |
| find the graft by the tail's written steps, not by its measured ones | +0.26 | +0.1 | taken |
| no routers are joined by an address in a /64 where a third follow several routers (a LAN) | +1.8 on one round | 0 | taken |
| a spine that stops short goes on by its node's steps | +0.2 to +1.3 on three rounds | up to +0.9 | taken |
| follow the base where the spine is refuted | 0 | 0 | |

The three real rounds then had 97.0, 97.3 and 97.4%, with 92.2, 91.0 and 90.3% of their branches.

Believing diamonds more readily buys recall with lumps. Counting only trees with 2 nats of surprise against one gave 1.6 points of recall and cost
one round 1.1 of paths; with 3 nats another lost 3.4. Tripling the support of short diamonds gave 0.9 for 0.07. None was taken, since paths are a gate.

Faces whose own link was left unproved, and last hops behind the same two routers, are now paired too: 0.2 to 0.55 of paths on three rounds of twelve.

## Two routers that pass for parallel links

One `mid` round had 93.2% of its paths right. Two routers behind one gateway had become one node, so both were listed for every path of that gateway's two vantages. One had answered 318 times and the
other 19, which no balancer does. An address that only one node leads to is now parted from its node if a parallel one drew three times its flows, with 4 added for chance.

| factor, and flows added | parted on that map; rightly | parted on a `meridian` map; rightly |
|---|--:|--:|
| 2, 6 | 7; 1 | 99; 0 |
| 3, 4; taken | 1; 1 | 30; 0 |
| 8, 3 | 1; 1 | 0; 0 |

A link that is parted in error is still listed by the trees that took it. These are counts on the saved maps, which were not built again.
