# Full-size rounds with streams and columns

Five `meridian` rounds were begun on real processes, while the budget and the per-prefix steps were replaced. Each showed a bottleneck that no smaller case had.

| commit | cores, shards | stopped at | probes a second | what it showed |
|---|---|--:|--:|---|
| 61310b0 | 12, 7 | 27 min, 33M probes | 22,000 | Hubs gave 11 to 18 replies a second. 12% of the last hops were settled, none false, and nothing was overrun |
| 68d6e22 | 16, 13 | 5 min | 55,000 | Void: it had a bug that left a hub's pieces without a common account |
| da8fcd5 | 16, 13 | 13 min, 32M | 50,000, then 7,500 | Families that came apart kept one account, and starved the hubs |
| d4addc1 | 16, 13 | 17 min, 52M | 50,000 | Hubs gave 36 to 47 a second. Two that answer from their egresses spent most of that on proofs. Searches took 12.8M probes for a fifth of the blocks, and only 46 trees were written |
| 4dad70c | 16, 12 | 25 min, 59M | 40,000 | Held by CPU. After 19 min, 2,105 trees and 930,000 prefixes were placed, and the hottest hub had given 25,000 replies |

## What is left

- **The last round overran four unlisted routers**, which the old rules had not done at this size. In the three that I read, the densest burst had 23 replies in 0.15 s.
  Two do not answer from their ingress, and got proofs' waves at 3 or 4 addresses. The third got a loop's search at one address, from 9 vantages.
- **The largest origin's census is too slow.** Its window shrinks whenever a descent takes over 20 s, which is meant for tight routers. In a shard that is short of CPU each of a descent's five steps takes 5 s.
  So the largest last hop gave 5 replies a second. Its shard also takes other shards' blocks, which keeps it busy.
- Shards hold 23 GB, of which no part is large. Each has its own copy of all links.
- `planner/` grew to 13,000 lines. The arrays were added before the careful code, and replaced little of it.
