# Small maps miss links that only one or two vantages cross

Open. Two simulated rounds of `operators` missed the gate for links, and neither fork that was examined is a per-packet balancer's.

| seed | links | most of those missed | who crosses the pair of routers that was examined |
|---|--:|---|---|
| 114 | 1,491 of 1,513 | 18 in the core, most of them one bundle | two vantages, toward one engineered route of 16 prefixes |
| 502, with 1,000 prefixes | 1,022 of 1,039 | 16 inside one origin | one vantage, whose gateway is in that origin, toward 13 prefixes |

A small map has so few links that one such place is over 1% of them. No fix was tried. [Links](../links.md#small-maps) has the earlier attempts.
