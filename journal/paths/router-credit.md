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

Past its credit a router's price goes on rising toward the hottest's. At first it was capped at twice the credit, which made the hottest hub no dearer than the sixtieth.

## Figures

The credit never binds in a round whose hubs give under 4,500 replies, and no round that large was run with it alone. So its gain by itself is not measured.
