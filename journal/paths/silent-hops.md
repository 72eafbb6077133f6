# Silent hops that are not there

The gate allows no false silent hop. Real rounds had up to 4, and reading rules had been added one at a time for the cases that somebody had seen.

## Measuring it

The audit judges 10,000 random pairs, and the *suspects*: pairs that have an unanswered probe at a hop where some flow meets a router that answers.
I judged one pair for each vantage, tree and true route, weighted by its prefixes. On 14 simulated maps, from `small` to `medium` and to 200 agents, that found no false one at all.
A real `meridian` map (seed 8201) did have them:

| pairs | judged | false, before | false, now | with any untrue silence, before | now |
|---|--:|--:|--:|--:|--:|
| suspects whose path is silent at that hop | of 92,620 | 3 | 0 | 15 | 12 |
| random | 960,000 | 0 | 0 | 2,372 | 2,191 |
| random, by weight | 300,000 | 1 | not judged | | |

"Now" is the same map with the new reader, and with the stricter rule that was dropped below.

**My first guess was wrong.** I had expected right neighbours by chance, which is about 1 path in a million. All three that the audit found were suspects. The path was wrongly
inferred and too long, and the pair had a probe at its silent hop that had gone past the true end. So the wrong silence looked measured.

Nearly every untrue silence is a true silent router at the wrong distance, after a wrong step. They are 24 in 10,000 paths on `meridian`, and 3 to 9 on `medium`. Only better spines make them rarer.

## The rules

| a silence is `unknown` if | what it costs, in points of paths |
|---|---|
| the pair's own probe to it drew nothing, and no router answered that flow further on. The sample's probes count | only pairs that were probed |
| an answering router also leads to an address after it, and nobody measured it toward that tree | 0.45 on ten saved maps and 0.6 on `meridian`; under 0.1 with the planner's checks |
| the vantage met such an address after it, which the path does not expect there | about 0.25; most were already in doubt |

The first was [narrowed later](../bugs/silence-before-a-heard-router-was-unknown.md). It needs the index's table of dead ends, which has 4.8M rows on `meridian`. The estimate leaves it out, or the sample would spare the paths that it judges.

An address that only silent routers lead to cannot be right after an untrue silence, unless a link was missed. So meeting one now bears a silence out, and so does meeting a
router from which the tree's measured steps lead into it. Following those steps beyond the first gained 0.2 points on eight maps, with no more untrue silences. Stray answers alone tell little: of the silences that they put in doubt on eleven maps, 98.7% were in right paths.

A `small` round then had a false one: a prefix in the wrong class, whose own reply after the silence was right. The base's probes had excused the doubt.
They no longer do, and a pair's own replies now yield only to its own results.

Pairs that skip a router which forwards expired packets first counted as ways in. That made 6.6% of one `rough` map's paths `unknown`.

**Dropped:** a silence must have been crossed from *every* router of the hop before. That is aimed at the one random case above, where a true branch vouched for a false one's silence.
It cost 0.25 points on `meridian`, where paths are within a point of their gate. So that case remains.

**Kept:** leaving out the branches that pass by an inferred silence ([branches](branches.md)). It makes no silence truer, but making those silences `unknown` costs 0.3 to 3.9 points.

## Checks

A walk weighs a doubt for one path, but later walks stop where they join it. On `meridian`, 3.2 points of spines went wrong at a step that nobody had measured.
These figures are from ranking that map's steps afterwards, and supposing that one probe puts each right:

| steps in order of | points for 0.5% more probes | for 1% |
|---|--:|--:|
| vantages × the block's weight | 0.66 | 0.80 |
| that × the share of other trees that go another way | 0.74 | 1.07 |
| that over the next router's price | 0.34 | 0.57 |
| **vantages × that share, over the price** | 0.64 | 0.84 |

Walks have already been lax in small blocks, so the block's weight does not help. Most of these errors lead into a hub. The threshold taken would gain 0.43 points for 0.27% more probes, half of them at hot routers.
A first version had the block's weight, and counted other branches of a balancer as right. It gained nothing on one network of 200 agents.

Silences with a rival are always checked. Crossing one takes a reply from each end, and a silent router beside a vantage would need that in every tree. So where that is cheaper, each vantage asks only the silent hop.

## Silence at the start

One vantage had a silent gateway, and a balancer after it with one silent branch. An answer on the other branch made all its paths `unknown`: 2.2 points of a map with 40 agents.
Such an answer now refutes the silence only if a link leads to the address after it, or none leads on from the router that answered.

## What is left

Fresh `small` seeds, in virtual time. At ee59860, 1 of 44 `plain` rounds and none of 10 on `operators` had a false silent hop. With the final reader, 47 of those maps had none in 711,960 pairs.
But at 9b80c3a, `plain` seed 9203 had 25 and `operators` seed 9204 had 14, of 33 rounds without loss.

In both, sorting had missed a class with about a quarter of a block's prefixes. The vantage truly met the silence toward the tree's prefix, so all branches were listed after it, and the other class's own were among them.
Listing them only after a silence that the pair itself met cut the false ones from 22 and 11 in 10,000 paths to 4 and 2, for 0.07 of branch recall. It left as many silences untrue, and was not taken. The cure is to find that class.
