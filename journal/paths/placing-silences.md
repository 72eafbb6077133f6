# A silence stands where the vantage's own results place it

This replaces the rules of [silent hops](silent-hops.md). All figures are from virtual time, one run each.

## The problem

One demo on the default network missed its gate with 2 false silent hops, and full-size rounds had 16 to 20. The demo had run on busy cores, so lost or late replies were my first guess. That was wrong.

Tracing only that origin, 1 of about 60 seeds gave the same vantage a false silence in the same tree, with no loss at all. Another tree's diamond had lent the path a branch of another length.
The list followed that flow, which put a true silent router at a hop that answers. The true branches supplied both neighbours.
Judging every pair of other maps (`bench/all_pairs.py`) found the same shape: 160 false silences on `crowded` 88004, and 23 on one network of 30,000 prefixes. The full-size maps were not at hand.

The reader took a silence for true unless one of a pile of doubts applied, and let one crossing vouch for all routers of the hop before. But a tree only tells that a silent router is on the way. Its distance belongs to the vantage.

## What was built

*False* silences are the gate's: measured, or between two right hops. *Other* untrue ones lie in a wrong path. Counts are over all pairs, or over all that were wrong before. Paths are from 10,000 pairs, or all.

| change | network | false | other | paths, % |
|---|---|--:|--:|--:|
| before | `crowded` 88004, 180,000 pairs | 160 | 28 | 98.9 |
| reader: placed, or else as right as one neighbour | the same map | 0 | 28 | 98.5 |
| before | 30,000 prefixes, seed 2, 1.8M pairs | 23 | 785 | 97.0 |
| that reader | the same map | 0 | 706 | 97.1 |
| before | seed 1 | 0 | 2,577 | 97.5 |
| walks place silences; tails' turns are checked; allowances and the new census too | seed 1, traced again | 0 | 411 | 97.9 |
| reader: a path's router at another distance casts doubt | the same map | 0 | 52, from 355 | -0.07 |

The walks' share of that gain is not well known. Two rounds of seed 1 that differed only in them had 397 and 268 untrue silences, for 0.9% more probes, but both stalled near their end for another reason.
On two networks of 5,000 prefixes they gave 1 and 32 without, and none with, for 2 and 4% more probes; other draws alone vary by as much.

In 20,000 paths of the last map, before the last row, none of 5,452 met or placed silences was untrue, and 5 of the other 153 were. So a hop says which it is.

Three false silences that slipped through the first version each had evidence from too far away:

- A base's replies from past the graft placed a silent router that is not on the tail's way.
- A pair's own reply was carried on by the base's steps, in a tail that had the wrong base.
- The list preferred the longest placed flow, although nearer results had met the silence elsewhere.

## What failed

| idea | result |
|---|---|
| Only placed silences stand | 770 untrue ones fell to 5, but 3.9 and 6.6 points of paths became `unknown` on saved maps. With the walks' probes it costs 0.7 points, for 7 against 52. Worth another look once tails place theirs |
| A step counts as measured where no other way on is known | no gain, and it broke drawn cases |
| A tree's unanswered probe before any listed end casts doubt | it did not catch the case that it was made for |
| A tail's unmeasured step gives way to its base's | -0.5 to +0.2 points on six maps. Either is right about as often, so such steps are now measured |
| A pair's replies at two hops in a row, from different flows, make a step if only one link fits | +0.1 to +0.3 on four small maps, but -1.4 and -0.1 on two larger ones |
| A bundle is cut to the links that were met, if they are too few for chance | +0.2 on one map of two. Egress addresses are nodes of their own, and escape it |

## What is left

A prefix in the wrong routing class gets its neighbours' silences, and so does a tail that leaves its base earlier than any walk saw. One stalled round had 9 false ones of those kinds in 1.8M pairs.
Only a probe for each such pair would tell.

An inferred hop's support is no forecast of its error. Wrong hops were 1.3% of those with the scope `prefix`, 0.5% with `tree` and 0.6% with `other_trees`.

## A probe past the end

A partial `meridian` map had 2 false silences. In both, a tail left its base early, so the true path was four or two hops shorter than the listed one.
A search had asked the silent hop and the next, and both probes had gone past the end. The base's results placed the silence, and the pair's unanswered probe seemed to prove it.

| a silence at such a probe stands | false, on that map | cost |
|---|--:|---|
| if any results place it, as before | 2 | |
| only if the pair's own replies come up to it | not run | 0.05 points on `small`, but drawn networks lost whole paths to the sample's and membership's lone probes |
| or if its tree's results place it, and no listed router went unheard too; taken | 0 | less |

A whole cold round then had none either, among all pairs with an unanswered probe. A lone probe toward a prefix in the wrong class could still make one.

On 150,000 random pairs of the partial map:

| silences | on the spine's hop | untrue | on another hop | untrue |
|---|--:|--:|--:|--:|
| met or placed | 39,390 | 0 | 4,193 | 0 |
| neither | 3,904 | 17 | 379 | 4 |

The last kind is now `unknown`, for at most 0.25 points. If its branch is false, the spine still supplies two right neighbours, as once on a `small` network.
Preferring the spine's hop would save those points, but [was worse before](../bugs/silences-shifted-by-a-detour.md). Doubting all that are not placed would cost 1.5 to 2.8 points, and miss 97%.
In the whole round, 29 silences in 200,000 paths were untrue, and none lay between two right hops.

Two needless doubts went. A tail's inferred step into a silence counts if flows toward its base took it, which gave up to 0.5 points. A silent gateway is never in doubt, which gave one map 1.6.
