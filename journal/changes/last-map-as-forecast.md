# The last map as a forecast

## The problem

A warm round cost as much as a cold one, and then sent each old link's flow again for `diff`. In a cold `meridian` round (c015dd1, 109M probes) searches took 20M, spanning 13M and proofs 7M.
An [earlier shortcut](warm-rounds.md) had kept old paths, and [published stale ones](../bugs/warm-round-keeps-old-paths.md).

Figures are virtual time and one run each, unless they say otherwise. Besides `small` and `bench.anatomy`'s `30k`, two cuts of `medium` have many vantages and little census:

| name | `--set` |
|---|---|
| `lean`, 2 shards | `prefixes=1500 routers=1000 origins=130 transits=20 core_routers=20 agents=120` |
| `mini` | `prefixes=400 routers=600 origins=45 transits=14 core_routers=16 agents=100` |

## Options

| option | why, or why not |
|---|---|
| send again the very probe that showed each step | exact, but maps held only a hash of each reply's flow. New ones have `flow_key`. Not built |
| trees as columns, with a rule of their own for what a reply vouches for | walks were 11% of a shard's CPU on `lean`, and a second rule could drift from the cold one. Not built |
| **prove the old links first, plan the walks from the old tree, and let the cold walk judge** | the graph holds only this round's facts, and all that fails falls to the cold code |

## What it gave

The census, the budget and the builder changed between the two rounds of a row, so only these steps compare. All seeds but `lean` 2 were tuned on.

| network | searches, with branches | spanning | hot load | links, % | paths, % | branches, % | changed pairs, % |
|---|--:|--:|--:|--:|--:|--:|--:|
| `30k` 1, cold | 352k | 80k | 12,429 | 99.81 | 97.67 | 92.1 | |
| warm | 115k | 54k | 7,779 | 99.83 | 97.70 | 92.2 | 97.6 |
| `lean` 2, cold | 106k | 66k | 2,522 | 99.66 | 97.41 | 90.7 | |
| warm | 22k | 43k | 1,816 | 99.73 | 98.54 | 92.5 | 98.5 |
| `small` 901 to 904, cold on the second round's network | 45k | | | 99.86 | 99.08 | 95.1 | |
| warm | 12k | | | 99.84 | 99.18 | 95.2 | |

Proofs cost the same as in a cold round, and grafts a fifth less.

## Each part by itself

| change | network | without | with |
|---|---|--:|--:|
| the last tree takes 95% of a walk's doubt | `small` 1 | 3.4k spanning probes | 2.9k |
| 95% in place of 50%; 80% was kept | `mini` 1 | 15.2k | 14.2k |
| the first probe goes just past the last turn, and not where `look_ahead` puts it | `mini` 1 | 13.0k | 10.1k |
| searches are spared by arc and stretch, and not only where this tree had them | `mini` 1 | 34k searching | 15k |
| branches have a step of their own | `small` 901 | 86.3% of branches | 91.7% |
| those stop at hot routers, and leave hot egresses alone | `30k` 1 | hot load 10,003 | 7,779 |
| a silence is placed from the coolest router, in cold rounds too | `lean` 1 | 4,048 replies of hot routers | 1,361 |
| a known loop gets three flows | `lean` 1 | 4.1k probes | 0.9k |
| a router that had no faces is asked from one vantage | `lean` 1 | 5.8k | 3.6k |

## What failed

- **Sparing searches without finding branches again.** The map lists a branch only as far as this round measured it. `small` 901 fell from 93% of its branches to 84%.
- **Looking for those with the usual search.** It drops a flow that meets a silence where the tree has none, so silent branches stayed lost. Hot load doubled.
- **A gap that no flow of this shard had crossed** was not looked past, so one search sent 4,800 flows into it. Links from other shards had the same fault in cold rounds, and a unit test passed by it.
- **Waiting until proofs slow to a trickle.** On `meridian`, in real time, no tree had begun after 500 s, since a few hubs proved links at 28 replies a second.
  Further ways into a router were also proved in full, before their aliases were known: 6.1M probes. Trees now wait for 85% of the first ways, and further ways for the aliases. That is untried at full size.
- **Hot load at full size.** The same round was cancelled at 33 minutes, 54% and 72M probes. The cold one had been at 52% and 81M after 31 minutes.
  Hubs had given 52,000 to 57,000 replies: 11,000 to 34,000 to spanning and 3,000 to 14,000 to checks, far more than when cold. The cause was not found.
  It is no burst at the start: the five hubs with most gave 4 or 5 replies to each of some 7,000 trees, evenly over the round.
- **The first release's map** of the tests gives 88 to 97% of paths on seven seeds, where cold rounds give 99 to 100%. Alias probes come from a vantage that has met the address.
  Here that one's Echo Reply and Port Unreachable return by ways of unequal length, so one alias of three is refused. The builder takes the other two for the whole router, and parts its neighbours too.
  Without that check two seeds gave 98 and 99%. It stays, since it keeps firewalls from passing for aliases.

## Twenty rounds

On `small` 903 at 8739462, probes stayed between 215k and 227k. Links were 99.92% or more in 18 of the 20 warm rounds, and 99.05 and 99.76% in two in a row; a cold round had 99.68% on the first of those networks.
Paths went from 98.4% (cold) to 98.6%, with lows of 96.5 to 96.9% in three rounds. Two of those networks gave 98.7 and 98.9% cold, by a later builder, with which one of them gave 98.9% warm too.
Branches sank from 96% to between 89 and 93%. A class keeps its leader, so an unlucky one costs paths in every round.
