# A silent router passed for its neighbour's drops

The full-size map of seed 930301 called three routers `dropping`, which fires an alert. No router had dropped anything.

## Cause
A silence was charged to the router that had answered the same flow and hop limit. Behind a per-packet balancer, the same probe may end elsewhere.
[An earlier fix](uneven-branches-passed-for-drops.md) left out such misses beyond a router's nearest hop, where a shorter branch passes it. But at its nearest hop a longer branch stops short of it, and the router there may be silent.

Two of the three were addresses of one router, in a loop with a silent one behind uneven branches. One flow got 25 answers and 29 silences at the nearest hop. Doubt about such ends brings many repeats, so a few prefixes were enough.

## Fix
On a way that wavers, a miss is no evidence by itself. It counts only if the round ended with a learned limit for that router, which the budget tests by slowing it. A way is a vantage and an origin, and wavers once any part of the results shows that.

| results | misses charged, before and after | routers called dropping |
|---|---|---|
| that map's 149,000 toward the prefixes behind its routers with 20 misses or more, replayed without the rule for lossy vantages | 636, 33 | 4, 0 |
| the drawn loop, in virtual time | 934, at most 5 | 2, 0 |
| `field` 923, with 300 prefixes and 6 vantages, in virtual time | 1,559, 1,559 | the same 2 |
| `internet` 927, likewise | 2,131, 2,116 | none |
| `internet` 924, likewise | 2,614, 2,552 | the same 4 |

The replay gave the three routers the manifest's 142, 55 and 50 misses. The whole map was not built again.

Not taken: ignoring all misses on such ways would hide a tight router behind a balancer. Asking that a miss follow an answer closely clears no busy router, and hides limits by windows.

The running round's count, in `status` and the metrics, follows the same rule: shards tell the keeper which sure misses lay on ways that waver.

## Left
- The budget still tests such a router by asking less, twice in the drawn loop's first 150 s.
- A router that drops only on wavering ways, and has no learned limit, is not flagged. One with a limit is still charged its silent neighbour's probes.
- A balancer whose branches never show two addresses at one hop is not seen.

## Test
The last four in `tests/maps/test_loads.py`. The drawn loop and two cases of `test_misses_behind_a_per_packet_balancer_need_a_limit` failed before.
