# What a drain touches

## The problem

`crossing` counted one flow's path for each pair. On a tiny network it said "0 paths" for 9 of the 10
least-listed parallel links, while hops.parquet showed pairs crossing them. It also could not say
which pairs had another way. Working out every branch costs about 0.1 ms a pair, and a core router of
`meridian` has hundreds of millions of pairs; the answer should take 5 s.

## What was built

The unit is a vantage and a tree, since a tree's members share their paths. Marking finds the units
whose spine passes the subject or a fork toward it, and only those are widened. Pairs with replies of
their own then correct their tree's figure, and a pair whose replies show the subject counts whatever
the inference says. For 12 routers, this gave the same counts as widening all 36,000 pairs, plus 1 to
5 pairs on three of them from that last rule.

Past 15,000 units a sample is widened. Spines are still counted by marking, and the sample only
adds the pairs that reach the subject on a side branch.

## Estimating the pairs with no other branch

A last hop of the synthetic `meridian` map has 48,000 pairs, all without another way.

| estimator | gave |
|---|--:|
| the sample's weights added up, and capped at each vantage's pairs | 38,673 |
| each vantage's spines, times its sampled share; drawn from the marked units | 37,760 |
| the same, drawn from the spines that were found to cross | 48,000 |

The cap turned noise into bias. The second failed because most marked units never reach the subject,
so many vantages had no hit in the sample. A vantage or tree without a sampled unit is left out of the
list, not given the mean: a name on a drain list should have a path behind it.

## Accuracy

Every third router of a tiny network, against the truth of all flows: with the branches that a pair
itself measured, 86.9% of its pairs were found. With shared diamonds, 99.3%. On `small` seeds 15 and
16 it is 99.3% too, and 99.9% of those found are right. Nearly a fifth of the pairs called without
another branch do have one, which errs on the safe side for a drain.
