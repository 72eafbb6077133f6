# Why walks load the hubs

Nothing here was kept. The load is located, but its cause is not established.

## Who asks them

These are the replies to `span` in the half of a warm `meridian` round of [the full-size pair](../speed/a-full-size-pair.md).

| router | replies | trees | from its six busiest vantages | the walk's only probe | the walk met a silence |
|---|--:|--:|--:|--:|--:|
| 5 | 35,899 | 6,768 | 62% | 70% | 2% |
| 21 | 31,731 | 7,005 | 49% | 50% | 23% |
| 24 | 27,796 | 6,310 | 41% | 48% | 23% |
| 60 | 24,438 | 5,784 | 23% | 26% | 37% |
| 3 | 22,533 | 4,149 | 29% | 59% | 9% |
| 0 | 20,895 | 4,938 | 20% | 52% | 14% |

- A few vantages enter the core at one hub, at hop 3 to 7, and ask it in tree after tree. One did so 5,194 times. Several have a silent router before it, and need a later reply in each tree to [place that silence](placing-silences.md).
- It is not particular to warm rounds. The whole cold round drew 34,634 from router 5, and 47,534 from router 60.
- Checks of steps are 1.4 to 2.6 probes a tree at a hub, from hundreds of vantages. Nine in ten or more are their flow's only probe.
- The core is hot as a whole. The hottest router gave 59,000 replies, the 21st 44,000 and the 101st 24,000. Moving probes among the hottest 60 cannot reach 30,000.
- Two hubs that answer from their egresses gave 23,000 and 19,000 replies to proofs alone.

## What was tried

- **A:** a silence is placed from the coolest router of the whole way on, and not of the next three.
- **B:** the price still decides whether to probe, but the hop is chosen by `price * (1 + (price / 10) ** 2)`. A warm walk's first probe may go four hops past its turn.
- **C:** a step into a hub is checked at the next router, whose address names the link from the hub.

The network is `medium` with `prefixes=300 routers=700 origins=70 transits=16 core_routers=24 agents=200`. Proofs and searches make the heat on so few trees, so prices followed the replies to walks and checks alone.
Figures are virtual time, one run each: those replies at the router with most, and the paths that are right.

| | seed 1, cold | warm | seed 2, cold | warm |
|---|--:|--:|--:|--:|
| before | 217; 94.8% | 273; 94.6% | 469; 96.2% | 473; 97.6% |
| A and B | 207; 94.0% | 202; 94.0% | 429; 97.0% | 316; 96.0% |
| A, B and C | 217; 94.6% | 203; 94.7% | 730; 97.5% | 529; 97.1% |

A and B spared up to a third, but lost paths in three rounds of four. A alone spared nothing on two networks of 150 vantages, at their own prices.

## With the true heat, walks already avoid the hubs

One shard spanned 300 trees of `meridian` itself, without searches, from some 65 vantages that included router 5's six busiest. Each router's heat was fixed at its share of the hottest one's replies in the real round.

| replies to walks and checks, in the last 100 trees | the ten hottest | router 5 |
|---|--:|--:|
| before | 346 | 5 |
| A and B | 354 | 14 |

The real round drew about 300 for each 100 trees from router 5, by those six vantages' walks alone. Its load from walks also hardly fell as it became one of the hottest: 6,500 in 200 s at first, and 5,600 in a later 200 s.
So shards may see hubs as cooler than they are. But a slice differs from a round in other ways too, and no round's prices were recorded.

One suspect is that heat is relative to the hottest *family* of routers that may be one. Early in a round of 10,000 prefixes, a family of 16 true routers made that three times the hottest router's load.
But in a cold `meridian` round of 8ddf2881 the hottest hub gave 162,000 replies, and the largest family, as the next round formed it, 109,000. So families do not explain the end of that round.

The next step is to record `Gauges.hottest_s` and the hubs' `Node.price` in one shard of a full-size round.
