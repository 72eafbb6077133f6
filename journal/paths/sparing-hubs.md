# Sparing the hubs

Proofs and searches drew 53 to 71% of the hottest core router's replies.

Unless it says "simulated" or "full size", a figure is from a loop that runs the real planner, identities, alias probes, builder and audit without calendar or agents.
Each router there answers 50 a second in order, and the sample and the closing checks are off. One run a seed, and all seeds were tuned on.
Any change redraws the flows, which moves one `small` seed by half a point of links and two of branches.

## Proofs

A full-size round showed 4 proofs for each of a hub's links, at 11 replies each. At most a fifth were two shards' proofs of one pair, so shards do not claim pairs.

| change | why the odds hold |
|---|---|
| both ends in one wave, 7 and 12 | unequal counts cannot fall in step with a balancer that takes turns |
| a flow's repeats at a router serve its links in and out | the builder always counted them so |
| no proof by another way into a listed or confirmed router | the link is proved |
| one repeat each for a further egress of a proved neighbour | the two routers are proved adjacent |

The first three took the proofs' replies at the five hottest routers of `small` 1 from 892 to 327, and their probes from 55,000 to 37,000. They were not measured apart.
The last is for hubs that answer from their egresses, one of which gave 31,000 replies to 1,500 proofs at full size. It has only a unit test.

What failed:

- **Sharing a proof within one of the planner's own nodes.** The builder does not know those, and left such pairs doubtful. Dropping it cost nothing that could be measured.
- **Adding up the heat of all that leads to the far end**, for a hub in pieces. Many routers lead to an egress, so an egress hub gave the 20 repeats. The sum is now capped.
- **Merging a hub's pieces sooner**, by their successors' identities or by a shared bundle: no gain, and 8% for 0.4 points of paths.

**Open:** an unlisted hub that ignores alias probes still has 4 to 9 pairs proved for each link, up to 3,400 replies on `small`. The builder's rule of two shared successors would cap that, but at lower odds.

## Searches

Flows were sorted by why they were sent, and by whether they truly passed their router. Over half of the aimed ones missed. Thousands had passed it and were *counted* as misses:
across a silence after a dear router, none ever counted. One `small` hub gave 21,000 replies, before that was mended along with the patience below.

| mean of `small` 4 to 7 | search probes | at the five hottest | links | paths | branches |
|---|--:|--:|--:|--:|--:|
| before | 84,000 | 1,901 | 99.98 | 99.35 | 97.0 |
| such flows count; strays are traced back 6 times at most; little patience along known links; waves that triple | 52,000 | 655 | 99.88 | 99.16 | 95.8 |

Care is now the same on any map, and no longer follows the rate of finds. `small` `operators` 1 to 3 kept 99.4 to 100% of links without that; larger real graphs were not tried.

| mean of 12 `small` seeds | search probes | hottest, these steps | links, and the worst |
|---|--:|--:|--:|
| the old search (10 of them) | 60,000 | 2,139 | 99.79, 99.22 |
| price squared, familiarity 2 | 48,000 | 1,838 | 99.78, 99.31 |
| price to the 1.5, familiarity 4; taken | 54,000 | 1,848 | 99.85, 99.62 |

**The same care everywhere was too dear at full size:** 13.5M search probes for a fifth of the blocks, and 12,000 replies at each of several hubs. Most went to large trees, which searched every known fork for their paths' sake.
That worth is now an eighth. A router's worth also falls with its earlier searches, which saved 18% of the probes in large origins and 14% with 300 vantages. Each cost 0.6 to 5 points of branches, in single runs.

**Open:** `field` 33504 has 98.1% of its links, as with the old search. They lie on ways into an origin that few flows take toward few last hops, and before a router with faces.
Aiming at each face, and not at each way in, did not help there.

Aiming by the best of four ways back to a door changed nothing, as twice before. Waiting 1 s for the flows of the router before, not 3, took 5% more probes and no less time.

A job of 4 targets costs so much because it maps all that 12 vantages cross: of 18,000 probes, a third each are proofs and searches, and a fifth alias probes. Only 370 are walks.

## Branches

Searching every router in every tree lists 98.5% of `small` 5's branches, for twice the search. In three origins of 200 routers each, 78 to 83% are listed on one seed and 93% on another, and more flows do not help.
Most of the loss there is branches that the base has measured and that paths into its tails leave out. Two rules for the reader each gained 4 points on that map, and lost 1.6 to 1.8 of paths: all the base's ways between two nodes of a tail, and all its steps on a branch before the graft.
Crowded balancers and egresses break both. Neither was taken.

## Steps switched off

| off | effect | verdict |
|---|---|---|
| `unsteady` | paths 97.1% with it and 97.1% without, on five `small` seeds with 3% per-packet balancers. Its own seed, 91004: 99.3% both | deleted |
| `faces` | links -0.1 on `small` and with 60 vantages, none with 150; paths no worse; 3 to 5% fewer probes; one drawn network fails | cut from 246 lines to 110, and to a third of its probes or less |
| `twofold` | 6 of 6 drawn networks fail. It costs 0.1% of the probes | kept |
| `precedents` | 400 trees, 150 vantages: 2% more walk probes, paths 97.0% for 97.3 | kept for [its 10% with 600 vantages](precedents.md), which was not measured again |

## One vantage behind a per-packet balancer

Simulated `small` 723 had 89.5% of its paths right. One vantage's replies fitted links that its flows had not taken, and those steps served all vantages.
Keeping searches and grafts to steady vantages, and letting no address name a link if a doubted one leads to it too, gave 93.8%. **That still misses the gate.**
The largest rest is a router that the planner takes for one node and the builder for two, so that a tail borrows its base's steps at the other.
Not counting a wavering flow's silences as losses gained nothing there, and let a limited router pass for a gap in a test.
