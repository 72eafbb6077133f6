# One test for every link that a path borrows

Rounds were simulated once at c015dd1 and saved, and only the builder and the reader changed. Each map was judged on 4,000 random pairs, and a `meridian` one on 20,000.

## The problem

About one `small` network in ten missed the gate for paths. I expected false aliases, as before. So I set each wrong path against the truth, and grouped them by their first false edge.
Two routers in one node caused none of the misses in some 50 rounds. They were these:

| round | paths, % | cause |
|---|--:|---|
| `narrow` 53 | 91.5 | a bundle of 16 links, of which the balancer leaves one out toward some destinations. Its router answers from the egress, so no rule saw that it is crowded |
| `plain` 202002 | 92.0 | [a silent per-packet branch](../bugs/silent-branch-passed-for-a-limit.md) at one vantage's second hop |
| `plain` 114 | 91.6 | [uneven per-packet branches](../bugs/steps-that-uneven-branches-made-up.md) near two vantages |
| `plain` 723 | 94.5 | per-packet branches that are several hops long, and a dozen small causes |

The builder had five rules against false branches, each for one shape. This was a sixth.

## The reason

A false branch misses a gate only if many paths list it. Then many flows pass it too, and none takes it. No single tree has enough of them, but all trees together do.
So the builder pools flows by the node that they leave and each of the next six on their tree's way. Where they would have shown one more link, with 4 nats, a path lists only the links that they took.

Means of 14 rounds, all tuned on:

| | paths | branches | `narrow` 53 |
|---|--:|--:|--:|
| before | 97.29 | 92.30 | 91.5 |
| with that test | 97.79 | 92.24 | 97.9 |
| and without all five rules, and with [new rules for silences](placing-silences.md) | 97.86 | 93.52 | 98.0 |
| and with 4 nats, not 1, for a tree that took both sides of a diamond | 97.92 | 94.08 | 98.0 |

Two rules had to come back.

- Links at a balancer with over 16 next hops. Without that rule `operators` 102 lost 2.6 points, and a partial `meridian` map 0.16. Which link is left out depends on the other next hops, and not on any one node ahead.
- A tree's own flows against a bundle. A drawn network has two routers before one loopback, and they pass for one node. It now takes 4 nats too, not 2, and costs 0.01 of branches.

Gone are the rules for cut bundles, for outweighed links, for egresses as a diamond's side, and for wide bundles beside a silent router.
So where only a few flows pass, a false link of those kinds is now listed. That cost no map a visible share of its paths.

The partial `meridian` map, among its finished trees, went from 98.62% of paths and 92.6% of branches to 98.76 and 94.4.

A tail borrows its base's branches too, so its own flows may refute those. That gave one small map 0.8 points and the mean of 27 nothing, and `meridian` 0.1 to 0.2 for 0.4 of branches.

## What failed

| idea | result |
|---|---|
| 3 or 2.5 nats | the same paths, and 0.1 to 0.2 fewer branches |
| no count at all against a diamond | the same on `small`, and 0.1 fewer paths on `meridian` |

## What is left

A whole cold `meridian` round had 97.0% of its paths right and 90.7% of its branches, on the audit's 10,000 pairs. With its branches worked out again it has 97.6 and 92.4, on 20,000 others.
Of the rest, 1.1 points are steps that a walk inferred
and that no flow toward the tree contradicts, 0.5 are true silences in doubt, and 0.4 are borrowed branches. Only probes can mend the first.

Links miss their gate about as often as paths did. A real demo, seed 61002, had 98.6%: a bundle of 15 lay behind a fork that only one vantage passes toward one tree, and its five flows there all took the other side.
`plain` 106 and `operators` 114 had 98.7%, from a few unmet forks and an egress that was not paired with one way in. None of this is mended.

Three nats were tried again on eight later maps. Of about 38,000 paths, 41 had a false link into a right router with either number, and up to 0.4 points of branches were lost.
