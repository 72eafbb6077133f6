# False link events while agents or shards fail

Open. `python -m bench.monitoring calm --faults --seconds 1200 --seed 880101 -v` changes nothing, and strikes an agent, a shard or the keeper every 40 s.

| monitor | seconds | `link_down` | `link_unused` |
|---|--:|--:|--:|
| at 4cbc4375 | 1,200 | 2 | 3 |
| that of 187c5f03, on the same map | 450 | 2 | 4 |

Both gave their first two at 100 to 110 s, for the same two links, and closed them about 50 s later. On that map, ten failed links without faults came with no false event.

## Cause
Not known. A guess: the only vantage whose flows cross a link is away, and the pairs that stand in for it are wrongly inferred to cross it too.
