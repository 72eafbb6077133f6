# What a warm round may keep

## The problem

Every round but the first is warm, and warm rounds saved a tenth of the probes and no time. They knew each prefix's
distance and tree, and measured all else again. Yet only what a round saw or confirmed may be published.

All figures are from the simulator, one run each. `mid` is `medium` cut to 25,000 prefixes, 2,500 routers and 40 agents.

## Options

| option | why, or why not |
|---|---|
| keep old paths after a sample of checks | cheapest, but it assumes that changes cluster by destination. If they strike routers at random, a tenth of all paths go stale unseen |
| load all old approaches into the stop sets | millions of rows in each shard, and unused ones would never leave |
| **send the old flows again, then check each crossing once** | a link costs about three probes and no search. Nothing is assumed about how routes change |

## What it gave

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

## What failed

- **Replaying one link for each budget identity.** The routers of a wide diamond share one, so 3.5% of a `small` network's
  links were lost. An identity now stands for an interface only if that leads to two routers.
- **Three checks for any heir.** Trees of an engineered route were grafted onto the plain one, and wrong silences tripled.
  Only trees that shared a base last time get the short test.
- **Giving up on a link whose flow went elsewhere** left recall 0.1 to 0.5 points under the cold round's. Most such links
  have only moved by a hop, or to another flow.
- **Replaying at full speed** [overran routers](bursts.md#bunches-that-no-footprint-foresaw).
