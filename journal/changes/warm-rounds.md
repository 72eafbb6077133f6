# What a warm round may keep

## The problem

With only its census warm, the planner sent 530k probes in a second round against 602k in the first, and took as long.
A warm round should send half, ask half as much of the hottest router, and still publish only links that it saw.

All figures are virtual time, one run each, on `medium` cut down:

| name | prefixes | routers | vantages | links that change |
|---|--:|--:|--:|--:|
| `s` | 10,000 | 1,200 | 30 | 1% |
| `mid` | 25,000 | 2,500 | 40 | 0.5% |
| `wide` | 15,000 | 3,000 | 160 | 0.5% |

The cold planner changed between these runs, so compare only figures of one network.

## Options

| option | why, or why not |
|---|---|
| resend every old probe and compare | exact, but a map holds no flow for what it inferred, and the hot load stays. Not built |
| load the old trees whole, and cut out what fails | a walk stops as soon as it joins its tree, so it would stop at the stale part. Not built |
| load old links into the graph as predictions | every user of the graph would have to tell facts from guesses. Not built |
| **replay each link, then build fresh trees from the old spines that pass a check** | the graph holds only facts, and all that fails falls to the cold code |

Trees take the checked spines first, then the walks of those that failed, and last the unchecked ones, which so meet any repair.

## What it gave

| network | seconds | probes | hot load | links, % | paths, % | branches, % |
|---|--:|--:|--:|--:|--:|--:|
| `s` 8, cold | 148 | 340k | 2,349 | 99.39 | 94.3 | 93.1 |
| rounds 2 and 3 | 103, 90 | 176k, 195k | 1,160, 1,416 | 99.48, 99.51 | 97.0, 93.8 | 93.5, 93.3 |
| `mid` 5, 3 shards, cold | 168 | 690k | 4,494 | 99.22 | 89.7 | 87.9 |
| rounds 2 and 3 | 102, 91 | 384k, 364k | 1,633, 1,722 | 99.53, 99.67 | 89.7, 92.4 | 90.7, 90.5 |
| `wide` 1, cold | 390 | 1,010k | 4,603 | 99.37 | 94.5 | 87.1 |
| round 2, by a later planner | 149 | 505k | 1,920 | 99.44 | 96.0 | 89.7 |

Over ten rounds of `s` 4, links went from 98.6 to 99.2% and paths stayed between 89.5 and 93.6% (cold: 89.0).
Of the links that came up, these rounds found 136 of 140. Of all that became visible they found 260 of 278.

Of `mid`'s 384k, 114k are search, 83k the census and 82k the sample, which is the same in any round.
The replay is 26k and the checks 15k. Most kept blocks are done 5 to 20 s after the replay, which takes 20 s.
The rest of the time is the sorting and search of the few blocks that run cold.

## Each part by itself

| change | without | with |
|---|---|---|
| part two addresses of one node that an old spine passes both | `s` 2: 89.8% of paths | 93.6%, with the first pruning of dead branches |
| keep the last map's last hops apart | 400 prefixes, unchanged: 394 of 8,000 paths go wrong | none |
| drop old branches within 2 routers before a link that came or went | `wide`: 88.4% of paths | 91.9% |
| 4 routers in place of 2 | `s` 2: 94.1% | 94.9% |
| inherit branches and views at all | `s` 2: 74% of branches, 64% of traceroutes held | 80% and 72% |
| search the new parts of a kept tree | `s` 2: 126k probes, 93.5% of paths, 80% of branches | 140k, 94.1%, 83% |
| keep aliases whose links are seen again | `s` 1: 29k alias probes | 8k |

Once new parts are searched, inheriting branches gains little on `s` 2: 70.7% of traceroutes held without, 73.3% with.

## Searching where nothing has changed

A cold round's first trees pay for most searches of stretches, and the later ones share them. In a warm round the few trees that are walked anew were again the first, so
an eighth of the blocks cost half of the search. An unchanged arc is now credited with several times the flows that it needs, which makes its router familiar.

| credit; second rounds of `small` 1 and 2 | probes | of those, search | links, % | paths, % |
|--:|--:|--:|--:|--:|
| 1 | 52k, 54k | 28k, 31k | 99.91, 99.82 | 98.8, 99.3 |
| **8** | 45k, 46k | 21k, 23k | 99.82, 99.82 | 98.6, 99.2 |
| 64 | 36k, 36k | 12k, 14k | 99.55, 99.35 | 99.0, 97.0 |

The first rounds sent 110k and 104k, all without the sample. A credit of 16 took branches on `mid` 3 from 93 to 90%, and failed a test of paths on a tiny network.

## What failed

- **Knowing every link from the start exposes false aliases.** A cold round has written most trees before two routers have
  shown enough common successors to be merged. In a warm one they are merged first, and spines skip the hops between them.
- **Dropping only the branches that lead to a vanished link.** A link that appears changes costs too, and the old branch
  stays up while no flow takes it.
- **One sighting for every gap.** The builder doubts a silence where a router is known to answer unless it has many
  misses, and paths across it became unknown. Such gaps now get their whole proof.
- **Sorting a block from nothing at its turn** made one serial chain of 75 s in a round whose other blocks took 20.

## Branches, tails and hubs

A real warm `medium` round (seed 7001) took 276 s, with a hot load of 9,960 and 84% of the branches against its cold round's 90. The figures below are virtual time, one run each.
`mid` 3 has real operators' graphs. Changes in the builder were measured by building one round's findings again and judging 4,000 pairs, so each is by itself.

| in the builder | network | paths, % | branches, % |
|---|---|--:|--:|
| a new arc drops only its own router's steps, and none at a hub, in place of 4 routers' | `mid` 3 | 94.7 to 94.9 | 81.1 to 88.0 |
| | `mid` 1 | 99.0 to 99.0 | 90.4 to 91.3 |
| a vanished arc drops earlier steps only where a router has no other | `mid` 1 | 99.0 to 99.0 | 90.2 to 90.4 |
| an old node's addresses stay joined while they share a successor | `medium` | 97.3 to 97.5 | 86.5 to 88.2 |
| the larger of a link's old and new flows, in place of their sum | `medium` | 97.3 to 97.3 | 86.5 to 87.2 |
| not kept: old diamonds count as one tree's, or as three trees' without a test of their ends | `medium` | 97.3 to 97.1, 96.6 | 87.2 to 87.4, 88.0 |
| not kept: no ripple before a router that leads elsewhere | `medium` | 97.3 to 95.8 | 86.1 to 86.4 |

Most new arcs are not new to the network: the last round missed them, or they became visible. I had blamed the lost diamonds on the trees that were traced anew, but the wide one that cost most
had lost its first router, which had come apart into four nodes.

| in the planner | what showed it | before | after |
|---|---|--:|--:|
| a kept tail takes all its old steps, and spines keep their interfaces | a walk moves a door out, and a kept tail makes no walk. Its paths then followed the base too far | `mid` 3: 95.3% of paths | 95.7%, with the changes above and below |
| walks of one vantage start slowly, sorting does not wait for them, the sample starts after the replay, and old branches are not searched again | a change near one vantage broke its spine in every tree. All walked at once, and queued at one router for 25 s | `mid` 1: 90 s, 321k probes | about 72 s |
| a turned flow reopens its own arc, not its router's; late links get their credit | every hub has some turned flow | `medium`: 181 s, hot load 6,700 | 149 s and 5,827, with the next row and a change in the calendar |
| 32 more flows for a lost link, divided by its price | 22 rare links were lost, and 18 others gained | `mid` 3: 98.64% of links | 98.79% |
| blocks without an origin are grouped by the last map | the last tenth waited 90 s for one block's census, and then ran as a second round | `crowded`: 174 s | 112 s, with all of these |

| `mid` 1 | seconds | probes | hot load | links, % | paths, % | branches, % | links that came up |
|---|--:|--:|--:|--:|--:|--:|--:|
| cold | 152 | 621k | | 99.16 | 99.2 | 91.4 | |
| round 2 | 69 | 300k | 1,405 | 99.38 | 99.0 | 93.8 | 15 of 16 |
| round 3 | 73 | 294k | 1,477 | 99.60 | 98.0 | 94.4 | 13 of 13 |
| round 4 | 82 | 294k | 1,289 | 99.61 | 98.0 | 91.7 | 16 of 16 |
| round 5 | 84 | 314k | 1,308 | 99.71 | 98.7 | 91.5 | 16 of 16 |

With all of these, on the `medium` seed that they were tuned on and on two fresh ones:

| network | round | seconds | probes | hot load | links, % | paths, % | branches, % | links that came up |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `medium` 7001 | 1, by an earlier commit | 261 | 2,179k | 9,067 | 99.26 | 96.6 | 91.1 | |
| | 2 | 143 | 1,011k | 5,563 | 99.47 | 96.7 | 90.2 | 37 of 38 |
| | 3 | 167 | 1,054k | 7,050 | 99.50 | 97.0 | 91.2 | 40 of 41 |
| `mid` 11 | 1 | 128 | 649k | 1,940 | 99.13 | 97.1 | 87.0 | |
| | 2 | 73 | 334k | 1,354 | 99.26 | 98.5 | 90.2 | 14 of 14 |
| | 3 | 85 | 328k | 1,178 | 99.43 | 98.4 | 89.8 | 13 of 13 |
| `mid` 12, real graphs | 1 | 195 | 860k | 3,851 | **97.79** | 96.9 | 93.3 | |
| | 2 | 117 | 353k | 2,261 | **97.78** | 95.0 | 92.3 | 21 of 22 |

A warm round does not make up for the links that its first round missed. That `medium` seed is bound by one unlisted hub that answers from its egress, and in a round that was broken down half of its load was search.

The census stays at 2.5 probes a prefix. One probe would show only that the old last hop still answers, not that it is the last, and the second costs no budget.

## Starting from a `meridian` map

CPU seconds on a busy machine, with a real round's map.

| step | before | remedy | after |
|---|--:|---|--:|
| the keeper, before it books anything | 52, without the search for hosts | the map records identities and hosts | 25 to 27, without hosts |
| a shard's look-ups of old paths for its checks | about 32, from a tenth of them | 300 in one call | about 8, from the bases' share |

The keeper's rest is making 200,000 accounts (12 s) and their groups (11 s). Identities that were derived again from each map's evidence could not outlive it. Recorded ones can,
so small ones are formed anew once in 8 rounds.

## The first release's planner

### The problem

Every round but the first is warm, and warm rounds saved a tenth of the probes and no time. They knew each prefix's
distance and tree, and measured all else again. Yet only what a round saw or confirmed may be published.

All figures are from the simulator, one run each. `mid` is `medium` cut to 25,000 prefixes, 2,500 routers and 40 agents.

### Options

| option | why, or why not |
|---|---|
| keep old paths after a sample of checks | cheapest, but it assumes that changes cluster by destination. If they strike routers at random, a tenth of all paths go stale unseen |
| load all old approaches into the stop sets | millions of rows in each shard, and unused ones would never leave |
| **send the old flows again, then check each crossing once** | a link costs about three probes and no search. Nothing is assumed about how routes change |

### What it gave

`mid` seeds 1 and 2, which were tuned on.

| | seconds | probes | hottest router | link recall, % | paths, % |
|---|--:|--:|--:|--:|--:|
| warm, before | 105, 86 | 499k, 501k | 3,146, 2,428 | 99.73, 99.77 | 98.7, 98.3 |
| cold, now | 93, 86 | 543k, 548k | 1,997, 1,770 | 99.83, 99.77 | 98.4, 98.2 |
| warm, now | 74, 70 | 386k, 388k | 1,320, 1,227 | 99.63, 99.73 | 97.8, 97.5 |

With ten times as many routes and six times as many links changing, recall was 99.6 and 99.7%, and paths 97.9 and 97.5%.
Nine rounds in a row on two `small` networks showed no drift. Of the links that had become visible, six `mid` rounds found
89 to 100%, about 95% together.

I had expected half the time. What is left is the census (a quarter of the probes), the search for new branches, and
a chain of waits that is as long as in a cold round: replay, span, graft, sort, search, review.

### What failed

- **Replaying one link for each budget identity.** The routers of a wide diamond share one, so 3.5% of a `small` network's
  links were lost. An identity now stands for an interface only if that leads to two routers.
- **Three checks for any heir.** Trees of an engineered route were grafted onto the plain one, and wrong silences tripled.
  Only trees that shared a base last time get the short test.
- **Giving up on a link whose flow went elsewhere** left recall 0.1 to 0.5 points under the cold round's. Most such links
  have only moved by a hop, or to another flow.
- **Replaying at full speed** [overran routers](../budget/bursts.md#bunches-that-no-footprint-foresaw).
