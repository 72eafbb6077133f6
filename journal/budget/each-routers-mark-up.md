# Each router checks its own chances

## The problem

A warm full-size round dropped 3 replies at an unlisted router. We blamed hubs that run as several identities. To check, we replayed saved replies through their true routers' buckets, at each slot plus half the round trip. Drops leave no reply, so the deepest draws are understated.

| spells | draws over 3, 4, ... 9 tokens | seconds of 70, 75, ... 95 replies |
|---|---|---|
| that warm round, 70M probes | 3,032, 150, 10, 2, 0, 1, 1 | 9, 2, 1, 1, 0, 1 |
| a cold round at 8ddf2881, its first 80M or so | 4,893, 307, 35, 4 | 10, 6, 0, 2 |

The guess was wrong. The overrun router answers from its ingresses, and the map has all the addresses of that second in one identity. Late sending is not needed to explain it either: the slots alone give 98 in a second.
They came from many small searches, with 42 vantages and 56 prefixes, and the router passed 65 a second eight times. Listed routers reached 76 in the same way.

Footprints are not saved, so the rest is inferred. A probe with half a chance takes 0.62 slots, and such probes draw 81 a second if all come true. Several peaks lay at 75 to 82.
A stream measures its chances over many routers, a short one ends before it has learned, and a wide one keeps only 8 routers. A reply that was booked at any chance paid nothing more, unless it came in a rush.

## The decision

Each router compares its latest 24 doubtful replies with the chances that were booked there. If the replies are more, it raises the next probes' chances in that ratio. It never lowers one.
This learns at low rates, before the wave comes. A meter on the rate, or paying afterwards, would act about a second late, so we built neither.

| highest second, when 200 short searches all reach one router | chance 0.2 | 0.35 | 0.5 | a precaution of 0.5 |
|---|--:|--:|--:|--:|
| before | 87 | 79 | 61 | 81 |
| after | at most 58 | the same | the same | the same |

`small`, seeds 71001 to 71004, once each in virtual time, is too small to show the gain. Its peaks were even higher.

| | cold, s | warm, s | peaks |
|---|---|---|---|
| before | 133, 151, 162, 198 | 107, 108, 141, 160 | 53 to 61 |
| after | 138, 146, 173, 193 | 106, 124, 123, 191 | 55 to 69 |

## What is left

The cold round ended without an overrun or a learned limit. Its highest second, 87, did come from pieces: a router that answers from its egresses had a third of its replies in another's identity.
Of the 14 routers with most replies outside their main family, 13 answer from their egresses.

A veto by differing alias signals was not built. The worst router gave the same signals as its partner, and the next three gave none. One lost alias probe would also split a router, which is the unsafe mistake.
