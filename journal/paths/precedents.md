# Trees that foretell one another

## The problem

On `meridian` (seed 8201, 219103d) spanning took about a third of the 44M probes, and the round's last third waited for the shards' CPU: over a second for each small block's tree.
The obvious cure was to bear more doubt in small blocks. So 12,000 of that map's paths were set against the truth first:

| prefixes in the block | share of the pairs | wrong spines | other mistakes |
|---|--:|--:|--:|
| 16 to 63 | 16% | 11.0% | 1.7% |
| 64 to 255 | 22% | 3.7% | 1.9% |
| more | 63% | under 0.5% | about 1.3% |

Small blocks already held 2.5 of the 4.4 points, with the gate at 5. Fewer probes needed a better forecast.

A wrong guess came before this. One shard on 30 of the origins had 9% of its paths wrong, 8 of them by a router's face. On the whole map faces cost 0.3 points,
since vantages there have met enough routers to be compared. A slice of a round misleads about whatever the round learns in common.

## The idea, offline

An AS chooses its exit by how the destination is announced, and origins behind the same providers are announced alike. With the true exits, 400 to 850 earlier trees and
40 walks done, we predicted the exits of the ASes that each further walk was the first to pass:

| predicted by | walks right | walks that seem sure | sure and wrong |
|---|--:|--:|--:|
| the commonest exit | 78.5% | 38% | 0.3% |
| the 8 trees that agree best so far | 90.6% | 72% | 0.6% |

## In the planner

One shard on 544 small origins of that network, with 600 vantages. Virtual time, one run each, without sorting, grafts or most searches. Paths are those to the trees' own prefixes.

| | spanning probes | for a walk, late in a tree and after 300 trees | paths |
|---|--:|--:|--:|
| without | 577k | 1.40 | 88.5% |
| 6 voters; all trees weigh 0.7 votes over the voters | 493k | 1.08 | 87.8% |
| 8 voters, 3 votes | 509k | 1.13 | 89.9% |
| 6 voters, 1.5 votes, and each walk starts 1.6 more, not 3 | 457k | 0.84 | 88.4% |

As built, with 8 voters and slower growth after a tree's 20th walk, and on a later search: 559k probes and 86.4% without precedents, 501k and 87.8% with them; late walks take 1.30 and 0.99.

Walks that are under way together cannot spare one another, and with three for one, two thirds of a tree's are. Slower growth also spreads the shard's walks over more trees, and so over
more routers: the last row took 207 s, and the others 312 to 330.

The gain is half of the offline one. Balancers make like trees differ, and a guessed step is no precedent, so good forecasts leave less to learn from.

## Where it does harm

With 40 vantages and 100 trees a shard it spared 1% of the walks' probes. On six tiny networks, two lost 13 and 7 points of paths in a warm round. The nearest of a few trees are
not near, and their votes only count the same paths twice. So a shard uses precedents from its 150th tree on, and only those that fit better than chance.
