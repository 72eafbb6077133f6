# False link events while agents or shards fail

Open. `python -m bench.monitoring calm --faults --seconds 1200 --seed 880101 -v` changes nothing, and strikes an agent, a shard or the keeper every 40 s.

| monitor | seconds | `link_down` | `link_unused` |
|---|--:|--:|--:|
| at 4cbc4375 | 1,200 | 2 | 3 |
| that of 187c5f03, on the same map | 450 | 2 | 4 |

Both gave their first two at 100 to 110 s, for the same two links, and closed them about 50 s later. On that map, ten failed links without faults came with no false event.

## Cause
The first two links end in addresses with several ways in, and all their witnesses are of one vantage, whose agent was mute just then. So other vantages' pairs stood in (`Links._stand_ins`).
Those count as sure if the far address is, but every branch into a loopback ends in that. The other events were not read.

## Tried
Requiring the near router to be sure too left one `link_unused` in 450 s, in place of two `link_down` and one `link_unused`. It was not kept, since it had not been run against failures that only stand-ins can see.
A drawn network in which each vantage has its own way into a loopback gave no false event.
