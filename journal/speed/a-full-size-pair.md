# A cold and a warm round at full size

`meridian` 300301 ran on real processes, with 14 shards on 16 cores of a busy machine. The cold round had 28 cores for its first 5 minutes. Each ran once, and both were cancelled.

| | cold, c015dd1 | warm, 0a495225 |
|---|---|---|
| cancelled after | 72 min, with every target traced | 33 min, at a progress of 55% and 88% of the last hops, for want of cores |
| probes | 111M, of which 109M in 46 min | 72M. The cold round had sent 81M at 52% |
| hottest core router | 84,000 replies | 59,000 so far |
| CPU; shards' memory | 830 core-minutes; 33 GB | 510; 40 GB |

## The cold round's tail

It took 26 minutes for 2% of the probes, and no smaller network had shown its causes.

| cause | now |
|---|---|
| after a witness dropped out, all 567 other vantages were owed a turn, and took it one by one | it is replaced at once |
| two routers before a silent last hop passed for a stop, and up to 1,250 prefixes were traced again | no longer a stop |
| late vantages, the route check and appeals ran in series after all blocks | [they run beside the blocks](../changes/repair.md) |
| the largest origin's sweeps waited for its loops, and ended 12 minutes after the other shards | they no longer wait |
| one tree's search ran for 130 s | unchanged |

No full-size round has reached its tail since.

## Why the warm round was no faster

| probes, M | cold at 1,453 s | warm at 1,646 s |
|---|--:|--:|
| progress | 40% | 43% |
| census | 28.3 | 28.3 |
| search, branch, face and loop | 14.3 | 5.9 |
| membership | 7.4 | 8.1 |
| spanning | 5.9 | 5.2 |
| proofs and passages | 5.3 | 7.5 |
| checks of steps | 2.0 | 2.3 |

- The forecast spares searches, but the census and membership are over half of the probes, and cost as much as before.
- For nearly 10 minutes no tree began, as all waited for the links of the slowest hubs. Trees now begin at 85% of the links, which is not measured at this size.
- Hubs gave 11,000 to 35,000 replies to spanning, and up to 14,000 to checks of steps. At 36 a second, those alone take up to 17 minutes.
- The keeper needed 46 s to start. Its CPU for that has since fallen from 35 to 16 s. With 400,000 claims queued it was 98% busy.

## Shards' CPU

A probe costs a shard 140 to 220 µs, and no function has 3% of that. Reading the loads of routers took 3.5%, as every reply changed one. The keeper now passes on only those that have moved.
That gain was not measured by itself.
