# Comparing all of a pair's branches, and finding the cause

This replaces most of [the first design](diff.md).

## The problem

After the busiest core link of a network with 300 prefixes failed, 286 pairs had lost a branch. `diff` called 2 rerouted, 106 unconfirmed and 178 the same,
because it compared one flow of each pair. It listed 4 links as gone, one of them the failed wire, whose busier direction was "not looked at". It ignored endings.

## What the maps can tell

Measured before designing, on that network and on one of 3,000 prefixes:

- Every truly changed pair had another set of addresses on its branches. So had about a fifth of the unchanged ones, since no map knows every branch.
- Of 5,100 probes that both rounds sent on the unchanged network, none had another responder, even by interface. After the failure, 41 had.

So a difference is necessary and proves nothing, while a moved probe is never noise. A warm round repeats one flow for each link. The step that was missing is from
links to pairs: once a link is shown absent, every pair with a branch across it has changed.

## Rules for pairs

Tuned on six networks (`plain` 5, 11, 12 and 21, `field` 13, `operators` 22), each mapped again unchanged, evolved, and without either of two core links.

| tried | result | kept |
|---|---|---|
| a moved probe toward the pair's tree proves a difference, wherever it went instead | 14 and 247 unchanged pairs marked on two networks: a longer path shifts all later hops | no; the new address must be new to the pair |
| links compared by near address | 896 unchanged pairs marked: the other round had entered the router by another interface | no; by node |
| unconfirmed unless each map has a whole way that the other knows | 3.0% of unchanged pairs on the worst network | no; one map suffices, 1.3% there |
| the vantage's replies toward the tree's own prefix count as known | 174 unconfirmed fell to 14 on one network | yes |
| a branch whose link the other map lacks is never excused | with cold rounds, 51 changed pairs went from same to unconfirmed, for 8 unchanged ones in 24 comparisons | yes, but not across a silence, where it cost 700 on a new seed |
| parallel links pool their witnesses | a router that answers from its egress, cold rounds: 80 of 147 marked, from 24 | yes |
| unconfirmed if the pair passes both ends of an absent link | 247 changed pairs caught, 5,856 unchanged | no |
| the same, only for a step parallel to it | 244 caught, 95 unchanged; then 5,825 unchanged on a new seed | no |
| latency by the quickest reply to any flow | up to 20 false pairs a network: branches differ in delay | no; by flow, unless rerouted |
| latency without regard to scatter | 8 false pairs on `field`, behind a router that answers up to a second late | no |

Most pairs that stay unconfirmed have a diamond of which each map knows another side. Calling those the same would also hide a change of provider, so they stay.
With 300 to 600 prefixes they are 0.2 to 2% of the unchanged pairs, and more after evolution. With 3,000 they were about 0.1%.
A changed pair passes for the same if the old map never knew its lost branch, or if that was a shortcut between addresses which it still meets.

## Causes

A failed link strands the links that lead only to it or from it. The search is a greedy cover over the pairs that met an absent link.

| tried | result |
|---|---|
| the suspect on the most pairs | named a router for one of its links; with routers discounted, a neighbour that three incomplete pairs favoured |
| among suspects within a tenth of that, the one that strands the most absent links | all 12 failed core links first |
| only links that went | not built: a repaired link would be reported as the failure of its stand-ins |
| a link that came wins if it is on more pairs | hid a failed link at the edge behind its backup |
| any old rival is reported too | up to three healthy links blamed after each repair |
| the old side wins, unless the new one is on as many pairs and shorter | kept |

With the maps swapped, the repaired link came first each time that was looked at. Links in a chain with no fork cannot be told apart, and are given as alternatives.
In evolved networks, where six links and many routes change at once, some small causes are links that a moved prefix left idle, or neighbours of the true one.

## On new seeds

`python -m bench.changes` on `small`. The first new seeds, 41, 43 and 45, led to more changes, and so became tuning seeds:

- Only four of their six links came first. One lay in a chain, and was not even an alternative until ways back were used to join a router's addresses.
  The other stood behind its backup, which had fewer hops.
- Up to 4.0% of unchanged pairs were unconfirmed, mostly at one diamond near a vantage, of which each round guessed another side.
  Excusing a guess between two ways that both held for that vantage brought it to 1.9%, and hid no changed pair.

Then seeds 51 to 55, two links each. All ten came first, once the benchmark took a link to a silent router as named by the way across it.
Two more changes followed a first look at them, neither about pairs' verdicts on these networks: a bundle's ingresses count as one router, which cut six causes to one and four to two; and a router that only fell silent is not blamed.

| pairs | marked | unconfirmed | same |
|---|--:|--:|--:|
| 56,467 changed | 55,357 | 153 | 957 |
| 303,533 unchanged | 46 | 4,200 | 299,287 |

One link had only 92.0% of its pairs marked, and the others 95.6% or more. In each miss that was looked at, the old map lacked the lost branch for that pair.
Four links left over 1% of the unchanged pairs unconfirmed, the worst 4.5%. Of those 4,200 pairs, 2,784 have an unknown hop in one map. So both figures now rest mostly on the maps.

Between two cold rounds, which repeat few probes, three failed links had all their pairs marked, and a fourth 80 of 147.

## Fewer unconfirmed pairs

On seeds 61 to 64, seven failed links left 1.49% of the unchanged pairs marked or unconfirmed. Without any rule for doubts, 0.29% would be.

| tried | unchanged pairs | further changed pairs called the same, of 7,115 on evolved networks | kept |
|---|--:|--:|---|
| a first-seen branch is excused where flows held at its fork | 0.84% | 0 | yes, if enough flows held to have found it |
| two ways are the same if each answered the vantage in both rounds | 0.94% | 10 | no: it hides a change of provider |
| the same, unless both were measured for the pair | 1.46% | 0 | no |

On new seeds, 71 to 75, it was 0.39%, and at worst 0.85%. Better maps account for much of that: seeds 65 to 67 were under 0.7% before this rule.

## Cost

No probes. On synthetic maps of 500,000 prefixes and 5.8 million replies, under a profiler on busy cores, `diff` took 7 s of CPU where it had taken 4, and 12 s with 498 causes.
`history` now reads all replies of both maps to agree with `diff`: about 4 s there for two maps, from 2.3. Saving a warm round's repeats in its index would remove that.

## A lost branch that the old map never knew

Tried, and not kept: a pair is unconfirmed if an absent link leaves its ways and is back on them within two hops. On seed 600502, two failed links left
10 and 37 changed pairs as the same, with the rule and without it.

Later, one of four networks had 65 such pairs among 651 changed ones.

| a pair is unconfirmed if | still the same | unchanged pairs unconfirmed, at worst | kept |
|---|--:|--:|---|
| it passes an absent link's near router, and one to which that link led any tree | 5 | 14% | no |
| it takes one side of a known diamond whose other side begins with that link | 41 | 0.5%, as before | yes |

`test_a_pair_beside_a_diamonds_lost_side_is_not_the_same` shows it.
