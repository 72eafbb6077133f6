# A router's credit follows its links

## The problem

A router got optional probes until its load was half the hottest one's, and its price followed the same ratio. One last hop with 46,578 prefixes so let every hub give over 60,000 replies, at a low price.

## Options

| option | why, or why not |
|---|---|
| an account for each router and step, shared by the shards | a new table in the news, and state for a successor. Not built |
| a fixed part of the credit for each shard | a hub lies on some shards' ways far more than on others'. Not built |
| **the keeper's load against the links in the graph** | every shard already has both, for the whole fleet |

A router that over 16 of a shard's classes cross has 2 s of replies for each link, and 90 s at least. That is 7,000 replies for a hub with 27 addresses and 43 onward links.
Required probes count too, so the largest origins, which go first, get most of the optional ones.
An origin's own routers keep the old rule: their load grows with its prefixes, and not with classes.

## Walks keep the old price

At first the credit set every price. That was a wrong guess: all of the core is past its credit, so its prices came out alike, and walks could no longer tell a hub from its cooler neighbour.
These are from the slice of [checking steps](checking-steps.md), one run each.

| the walks' price | at the busiest hub | spanning's replies at a hub | right reference paths |
|---|--:|--:|--:|
| by the hottest router, which is a last hop | 5.8 | 17,000 | 99.41% |
| by the credit, in that round | 16 | 17,900 | 98.67% |
| by the hottest router, which is that hub | 31 | 8,400 | 98.43% |
| the same, with a `HEAT_PRICE` of 8 | 9 | 13,700 | 99.31% |
| the same, by the fourth power of heat | 31 | 9,100 | 99.12% |
| that power, where a last hop is the hottest | 1.8 | 69,300 | 99.71% |

So the fourth power of a router's load over the hottest *hub's* may be better than today's price in both rounds. It was not built: loads are fixed in the slice, and in a round they would move to the next routers.
Membership and searches use the same price too.

## Figures

The credit never binds in a round whose hubs give under 4,500 replies, and no round that large was run with it alone. So its gain by itself is not measured.
