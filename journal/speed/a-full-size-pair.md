# A cold and a warm full-size round

`hopfleet demo --size meridian --seed 940401 --set refusing_unused=0.5 --rounds 2`, at 187c5f03. It ran once, on a new seed, on 20 cores of its own (AMD EPYC). Tests filled the machine's 12 other cores, and shared its memory and caches.
In the cold round, shards and the keeper were sampled now and then, without being paused. [The manual](../../docs/performance.md#meridian) has the scores.

## The cold round

It was not void: the emulator was 234 ms behind at most. It ended by itself, and **missed two gates, each by one case.**

- An unlisted router with seven interfaces was asked 100 times in one second of the close, and [dropped one reply](../bugs/closing-repeats-overran-a-looping-last-hop.md).
- One of 40,000 paths had a false silent hop. Since 7247d780 the reader no longer gives it.

[The round before](the-first-full-size-pass.md) passed both gates, on another seed, and one on separate machines had four such hops. So one pass does not show that a full-size round passes: what happens once in 40,000 paths decides it.

The map said two more things that no gate judges. It [called four routers `dropping`](../bugs/balancer-near-a-vantage-passed-for-drops.md) that had dropped nothing, which 81708b24 mends. And since some traced prefix had lost its paths in the close, it named all 600 vantages as `lost_paths`.

| | minutes | how it is counted |
|---|--:|---|
| half, 90% and 98% of its 99.5M probes | 28, 56, 64 | |
| the last probe | 75.7 | |
| the published map | 79.6 | |
| the limit of any system | 3.3 | 20,000 prefixes behind one last hop, at 100 replies a second |
| for the probes that it sent: hubs | 20.0 | the hottest router's 59,957 replies, at 50 a second |
| for the probes that it sent: cores | 60.8 | 1,216 core-minutes with the emulator, over 20 cores |

| step | probes, M | replies of the busiest hub | half of the shards had sent 99%, min | the last |
|---|--:|--:|--:|--:|
| `census` | 31.5 | 3,103 | 61.6 | 62.6 |
| `span` | 16.2 | 11,717 | 64.0 | 64.3 |
| `member` | 9.8 | 1,598 | 64.0 | 64.3 |
| `search` | 9.5 | 12,368 | 63.6 | 64.0 |
| `recheck` | 8.3 | 3,591 | 67.0 | 72.8 |
| `prove` | 8.0 | 24,064 | 67.4 | 73.1 |
| every target settled | | | 67.7 | 75.5 |

The shards were computing or ready to for 64 minutes, as before. After that the machine was idle: from minute 68 the fleet sent some 250,000 probes in eight minutes, mostly at under 100 a second, while a few shards [traced prefixes again](closing-a-round.md#repairs-at-the-close).
That is the cheapest tenth of the round to win back. Proofs, and not spanning, were this hub's largest load, so which step loads a hub depends on the network.

## The warm round

It followed after the network's usual changes, and was not void (124 ms). It ended by itself after 53.0 minutes and 93.1M probes, and **missed the same two gates.**

- Two unlisted routers, of 16 and 8 interfaces, were asked 116 and 109 times in a second, and dropped 17 and 4 replies. Both overruns came in minute 46, as the closing checks began. Their rows were not read, so it is a guess that the cause is the cold round's.
- One path has a false silent hop (v154 to 3fff:11d:39c0::/44, hop 10). The reader of 7247d780 still gives it.

It also learned one limit without cause, of 5 a second for each source, and called two routers `dropping`. d482ce7d and 81708b24 came later, and are meant for those.

Half, 90% and 98% of its probes had gone after 18, 38 and 44 minutes, and the last after 50. **It sent 94% of the cold round's probes:** the census 29.9M, spanning 13.6M, membership 9.6M, proofs and searches 8.3M each.
So the last map spares few probes. The time fell because a probe cost its shard 280 µs in place of 380, and the close was shorter. Shards held 42 GB.

All three overruns came in a close, when an idle fleet sends its repeats at once. In mid-round, saturated shards may hide that fault, so faster shards could show more of it.
