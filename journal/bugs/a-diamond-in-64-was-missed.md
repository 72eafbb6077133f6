# One diamond in 64 was missed, and small maps miss bundles

A map of 175 links lacked one side of a diamond in its last network, and so missed the gate. Seven flows had all taken the other side. All figures are from virtual time.

## Cause and fix

A new arc's search stopped at a 3% chance of missing one more link. That suits a bundle. Beside a lone link a whole branch is lost, and near the last hops no later tree comes by.
So an arc's first search now sends nine flows at an idle router, and misses one diamond in 512. `tests/planner/test_search.py` has it.
That cost eleven tiny rounds 3% more probes. They lacked one link in all, before and after, so they cannot show the gain.

## What failed

**More flows for every stretch while the map is small,** by 8,000 or 24,000 over its interfaces. Rounds of `small` with 1,200 prefixes, on the same seeds:

| seeds from | rounds | links, mean and least, % | probes | hot load |
|---|--:|---|---|---|
| `operators` 930000 | 19 | 99.79, 99.48 to 99.86, 99.37 | 207k to 221k | 3,650 to 4,180 |
| `operators` 930100, by 24,000 | 21 | 99.75, 98.16 to 99.78, 99.06 | 211k to 230k | 3,590 to 3,980 |
| `plain` 930022 | 10 | 99.87, 99.67 to 99.93, 99.67 | 190k to 203k | 2,140 to 2,550 |
| `plain` 930222 | 10 | 99.85, 99.52 to 99.83, 99.68 | 192k to 203k | 2,020 to 2,240 |

The gain was slight, and a search must be as careful on a map of any size.

## What is left

Rounds that miss the gate on operators' graphs mostly lack one wide bundle between two busy routers, which a single vantage crosses.

| seed | missed | share of that vantage's flows, toward a few last hops |
|---|---|--:|
| 920213 | 13 of 16 | 2% |
| 930216 | 11 of 16 | 0.5% |
| 930109 | 14 of 14 | 29% |
| 920113 | 16 links in 12 places, on long diamonds | 8 to 33% |

The first two would take thousands of flows through hubs. The third was never searched, as both its routers were dear.
