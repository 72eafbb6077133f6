# A cold and a warm full-size round

`hopfleet demo --size meridian --seed 940401 --set refusing_unused=0.5 --rounds 2`, at 187c5f03. It ran once, on a new seed, on 20 cores of its own (AMD EPYC). Tests filled the machine's 12 other cores, and shared its memory and caches.
In the cold round, shards and the keeper were sampled now and then, without being paused. [The manual](../../docs/performance.md#meridian) has the scores.

## The cold round

It was not void: the emulator was 234 ms behind at most. It ended by itself, and **missed two gates, each by one case.**

- An unlisted router with seven interfaces was asked 100 times in one second of the close, and dropped one reply.
- One of 40,000 paths had a false silent hop.

[The round before](the-first-full-size-pass.md) passed both gates, on another seed, and one on separate machines had four such hops. So one pass does not show that a full-size round passes: what happens once in 40,000 paths decides it.

The map said two more things that no gate judges. It [called four routers `dropping`](../bugs/balancer-near-a-vantage-passed-for-drops.md) that had dropped nothing. And since some traced prefix had lost its paths in the close, it named all 600 vantages as `lost_paths`.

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
