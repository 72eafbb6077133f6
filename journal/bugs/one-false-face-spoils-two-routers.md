# One false face spoiled the paths through two routers

## Who found it

The lead developer, a model, on real processes.

## How it showed

`hopfleet demo --size small --seed 99711` had 91.05% of paths right in one run, and 99.2% in two others. The gate is 95%.
That map was not kept, and simulated rounds of the same network did not repeat it. So the cause below is inferred: it was
found by building saved rounds again with parts of their findings changed, and it costs the same share of paths.

## Cause

Two routers of that network's largest origin answer each vantage from the way back, and both follow one router. The budget
joins routers on slight signs, as that is safe for it. In two of six simulated rounds it had put faces of the two under one
identity, and parted them later.

The builder took a common identity for the surest sign that two addresses are faces of one router. With one false pair among
the surest, some vantage had seen two faces of the joined router, and so all its pairs were dropped, the true ones too. Paths
then listed other vantages' faces as branches.

## Fix

Pairs with several common ways out now go before those that only the budget has joined. A pair that contradicts the surer
ones is dropped alone (`_agreeing` in `maps/branching/nodes.py`). Where no pairs contradict each other, maps are as before.

Wrong paths among 800, in two saved rounds whose last identities were set by hand:

| the budget's identities | before | after |
|---|--:|--:|
| both routers as one | 9.1%, 7.6% | 0.5%, 0.25% |
| one face with the other router | 5.5%, 3.3% | 0.5%, 0.25% |
| one face of the other with the first | 9.5%, 7.8% | 0.5%, 0.25% |

The first version also dropped pairs that were known aliases already, and so lost their faces. Comparing old and new pairs on
whole rounds showed it.

`plain` 91004 on two shards misses the gate for [another cause](mixed-branches-behind-a-per-packet-balancer.md), and still does: 94.8%.
No single decision stands out there. Its largest group of wrong paths is 0.3% of all.

## Test

`tests/maps/test_faces_of_joined_routers.py`.

## Cost

No probes.
