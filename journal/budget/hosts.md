# Pieces that no vote merges

All figures are from the simulator. `mid` is `medium` cut to 25,000 prefixes, 2,500 routers and 40 agents.
Every seed named here was tuned on.

## The problem

Three overruns were left over from [earlier work](bursts.md): `medium` seed 5060, `small` seed 432, and `small` seed 9806,
which the independent check had found. I had put the last down to the restart just before it. The simulator repeats it
in 4 of 12 rounds, up to a minute after a restart. We saved the keeper's state in each round's worst second, and
compared it with the truth.

| seed | the router | why the votes fail |
|---|---|---|
| 9806 | in 31 pieces of 4 to 11 replies a second | all lead to the same three addresses, which count for 1/32 each, while each piece's own link counts in full against a merge |
| 5060 | one large piece and 13 small | the same, with loopbacks |
| 432 and most near misses | answers from its egress | each way out has its own address, and no successor in common |

A sweep of 48 `mid` networks with silent hot spots then found two more of the last kind, which overran in 12 of 12 rounds, at up to
199 a second. Five seeds of that profile had shown nothing. Near misses are much commoner than overruns, and are what to count.

## Options

**Merging on less** would be the smallest change. But the planner reasons with identities, so a false merge costs links and paths as well as time,
and [leaving out an address's own link](bursts.md#identities) had already made the busiest identities a fifth busier.

**A second, looser relation for the ledger alone** was built: a piece is also booked at its *host*. What the pieces do have in common is
neighbouring routers, if direction is ignored.

| design | `mid`, 30 seeds, no inventory: seconds | 432 and 9806: highest peak, of 12 rounds each | the two `mid` networks: overruns in 12 |
|---|--:|--:|--:|
| none | 117 | 110, 114 | 12 |
| 70% of the neighbours in common; wait at the host like any probe | 134 | 87 (of 10), 70 | |
| and go first in its queue | 135 | | |
| wait only for a host in debt; leave out routers with any alias signal | 124 | 110, 135 (of 10 each) | |
| leave out only those with a shared counter | 129 | 99, 93 | 6 |
| seek egress routers among all neighbours; book 90% in place of 70% | 134 | 80, 64 | 3 |
| **next addresses count as neighbours; surprises and replies count at the host** | 121 | 75, 69 | 1 |

Seed 5060 peaked at 64 or less in 6 rounds under the second row, against up to 115. On `small` the last row takes 49 s in place of 47.

## Wrong guesses

- I blamed the cost on pieces starving behind a hub's queue. Letting them go first changed nothing. The cost was diamonds, whose
  branches have the same two neighbours. A branch leads to an address of its own, and a piece does not. Counting that cut the load with a host to a quarter.
- A common source looked like proof that a router is whole. But a router may answer from the interface that faces the vantage, and 9806's does.
- Looking for a host among the least connected neighbours is right for 70%, and finds nothing at 25%.

## An egress in the wrong identity

A sweep for something else then found one more network in 32 (seed 8747, 3,000 routers), at up to 124 a second. The hub's address toward a router that hides its
ingress shares that router's addresses with all else that leads there, and is merged with those. It carried a hot link, so it was a second piece at the full pace.
But an ingress has one router before it, and this address had seven, all neighbours of the hub. That now makes the hub the host of the whole identity. Ten rounds on
that network then peaked at 92 or less, and the twelve on the two above at 88. `mid` took 122 s against 119.

## What is left

Each sweep of new networks has found a new way for such a router to fall apart, so I expect more. A test by measurement would be better than any of
these rules: an echo to the other end of an address's link tells an ingress from an egress. It was not built.

The search among neighbours was later [replaced by positions](positions.md).
