# False link events while agents or shards fail

`python -m bench.monitoring calm --faults --seconds 1200 --seed 880101 -v` changes nothing, and strikes an agent, a shard or the keeper every 40 s. Times are virtual.

| monitor | seconds | `link_down` | `link_unused` |
|---|--:|--:|--:|
| that of 187c5f03, on the same map | 450 | 2 | 4 |
| at 4cbc4375 | 1,200 | 2 | 3 |
| with the fix | 1,200 | 0 | 0 |
| with the fix, on the same map, with the faults of seed 880102 | 1,200 | 0 | 0 |

## Cause
While none of a wire's witnesses can be asked, other vantages' pairs stand in (`Links._stand_ins`). They counted if their path had no branch at the far address, and had the near router anywhere.
But every way into a loopback ends in one address. Some of those pairs came by another router, and met the near one only afterwards. For others it was one branch of several.
Before the fix, a wire was taken for lost 15 times in that run. All ended in an address with several ways in, and only stand-ins had testified. Later checks or rivals kept ten from an event.
After it, no wire was taken for lost under the second set of faults. That was not counted for the first.

## Fix
`stand_ins.must_cross` also requires the hop before such an address to be the near router, on every branch. If no pair is left, the link is not judged, and counts in `unwatched_links`.
A drawn network shows that pairs which must cross a link into a loopback still name its failure.

The same kind: flows that were known to have left a working wire stood in, as did pairs that the map still had cross it. Now neither does.
Such a wire is not judged until a remaining witness is back. `unwatched_links` misses it, since that counts the map's witnesses.

## Tried
Three drawings gave no false event before the fix: one with a way into the loopback for each vantage, one whose map listed the detour as a branch for all, and one whose map took both near routers for one.
It takes other vantages that enter the near router by links of their own, and go round from there.

## Open
Witnesses may leave a link unseen while its sentinel goes on crossing. If the sentinel's vantage is then away, they look just as after a failure, and give a `link_down` with `may_be_idle`.
Waiting for that vantage would let it hide real failures. Sentinels that take the witnesses in turn would see them leave; that was not tried.
