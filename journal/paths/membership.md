# One membership step

All figures are from the simulator, in virtual time, one run each. Other parts changed between the runs, so compare this step's probes, not seconds.

## The problem

Three steps asked whether a prefix goes as its tree does, each with its own statistics and a coroutine for every test: sorting, spots and arrivals.
Spots sent all of a tree's prefixes to the same few places, next to the origin. They and arrivals could begin only when a tail had been searched,
and sorting's division had no ceiling.

## The design

[The manual](../../docs/concepts/paths.md) describes it. Three choices carry it.

- **Other prefixes, other places.** A class is found by pooling: any one of its prefixes at any place that shows it. So nothing needs to be asked twice, and the load spreads over the whole tree.
- **A difference belongs to the tree, not to the prefix.** It is confirmed once, and then costs every prefix one probe, at any of the places that show it. Members that passed earlier are asked too.
- **One test.** Equal samples toward the prefix and the leader, in which only repeats count. A plain two-sample test would be biased, since the unusual answers are chosen after they were seen, and a wide balancer always has some.

| | three steps (61310b0) | one |
|---|--:|--:|
| `giant/7` 1: probes for each prefix | 10.5 | 3.5 |
| the same: replies for each prefix at the largest last hop | 0.56 | 0.02 |
| `30k` 1: trees for 464 classes; prefixes in a wrong one | 505; 9 | 468; 6 (first version) |
| `30k` 2: trees for 438 classes; prefixes in a wrong one | | 438; 0 |
| `giant/7` 2 with an engineered quarter: prefixes in a wrong class, of 18,651 | | 0, for 18,714 probes |

## What each change gained

This step's probes on `small`, with 3,000 prefixes. The three steps had taken 65,000 on seed 1.

| change | probes | seed |
|---|--:|--:|
| first version: 10 places for a prefix of a small block, and forks tested before the search | 69,600 | 1 |
| forks only after the search | 60,600 | 1 |
| 2.5 places and 64 for the block; a new answer of the leader's serves all vantages on that step | 41,900 | 1 |
| a fork gets prefixes by the square of the vantages that pass it | 35,900 and 37,200 | 11, 12 |
| all prefixes only at three forks or fewer; no test where the leader keeps getting new answers; hot places by the square of their price | 21,600 | 21 |

The largest remaining waste is that the outer comparison runs beside the search, so about a quarter as many probes again only show that an answer was a branch.

## What failed

- **Preferring later hops** does not find a lone prefix whose detour rejoins early, even with a probe from every vantage. A small tree therefore gets a probe on every step.
- **Answers from inside the last network** counted as usual where a shorter branch had brought the leader's flows there. Prefixes behind other last hops then seemed strangers: 15 false differences on `30k` `crowded` 3.
- **Bisecting a mended flow** to where it leaves the spine. On 9,000 prefixes it cost 7,000 probes, and left 0.6 and 1.1% of spines wrong against 0.9%. Nearly all wrong steps lead to hot routers,
  where no place is drawn, and rejoin at the same distance.
- **A sixteenth of a reply for each prefix** at one router, beside two seconds of replies, was too much for a fault test's bound on a long chain. It is now a thirty-second, or those two seconds.
- **Prices alone** did not spare the hubs. In a full-size round on real processes, three had given this step 6,400 to 7,800 replies after 12 minutes, since a hub lies on every block's trees.
  A busy router with over 15% of the hottest one's load now gets no places.
- **A late batch can overtake an earlier one.** On `small` `narrow` 44 a looping prefix so came to lead a tail, and 1% of the paths ended short. A site now waits while a fitter prefix is on its way.
- The code is no smaller. Forks, second last hops, late strangers that already lead a tail and mending take what the single test saved.

## Why paths are wrong

Each wrong path of 10,000 was set against the truth for its prefix, its leader and its base.

| | `30k` 1, three steps | `30k` 2 | `30k` `crowded` 3 |
|---|--:|--:|--:|
| wrong | 285 | 200 | 183 |
| the prefix differs from its tree, or the tail from its base | 4 | 0 | 0 |
| the base's own path is wrong | 141 | 179 | 150 |
| only the tail's is | 134 | 15 | 29 |

So membership was never the cause. Wrong spines are 0.5 to 1.1 points, and the rest are false branches and doubted silences.
False branches come in lumps of several points: see [the exchange](../bugs/exchange-joined-two-routers.md), [the faces](../bugs/false-face-in-the-surest-rank.md) and [the egress](../bugs/diamond-lent-through-an-egress.md).

With the first two of those mended, `30k` 6 had 99.4% of its paths right. With all, ten new `small` seeds had 97.4 to 99.9%. Most of what is left there is `unknown`:
a silent router beside an answering branch that the tail was not seen to take, or a reply by a longer branch that no search found.
