# Waiting claims outlived their guess

A router of 100 a second, burst 10, dropped 1 of 972 replies, 11 s after a forwarding loop had begun behind it (`tests/planner/test_rechecks.py`, `loop-prove`).
`e001d467` brought it to light, but no alias probe was among the guilty ones, and none was under way when the loop began.

| time, s | |
|--:|---|
| 6.5 to 10.9 | `sample` probes of hops 5, 7, 9 and 11 are claimed, with guesses from the old route. |
| 13.6 | The loop begins. All those hops now end at one router. |
| 23.9 | The claims get their turn, for about a dozen *ways* at once. A way is a vantage, a prefix and a hop. |
| 24.1 | The first replies name the router. The same ways' other probes still leave, booked elsewhere. |
| 24.5 | The shard sees a flood and halts, 0.1 s before the drop. Leases run 0.2 s ahead. |

A surprise on a way adds its router to that way's *later* claims. Those that were already in the calendar never heard of it.

Now the shard looks again when the slot comes. If the claim rests on a guess of a half or more, and its way has since been answered by a router that it does not name, it is claimed anew.
Probes with a weaker guess keep their slots, since surprises are what they look for.

## Evidence

Any change redraws the round, so the failing round was replayed with the check switched on only from 24.0 s.

| | most tokens in use, of 10 | drops |
|---|--:|--:|
| no check | 10.2 | 1 |
| first attempt: only on ways without an earlier surprise | 9.2 | 0 |
| as kept | 3.0 | 0 |

The first attempt passed the test too, but did little: a way's very first reply counts as a surprise, so it skipped most of the guilty claims.

With 15 other starts of the loop, from 6 to 20 s, neither version dropped a reply. The most tokens in use were 5.0 before, and 4.2 after.

## Cost

In virtual time, on the shape of `tests/simulator/test_costs.py`, one run each, as before → after.

| seed | seconds | probes | hot load | booked twice |
|--:|--:|--:|--:|--:|
| 701 | 132 → 135 | 66,151 → 66,424 | 1,708 → 1,596 | 1.5% |
| 702 | 113 → 113 | 49,297 → 48,935 | 1,271 → 1,256 | 0.9% |
| 703 | 122 → 132 | 64,405 → 63,823 | 1,101 → 1,112 | 2.3% |
| 704 | 122 → 119 | 51,369 → 51,426 | 1,632 → 1,746 | 1.5% |

On two networks of [hub-merged-into-strangers](hub-merged-into-strangers.md), without a drop:

| network, seed | seconds | probes | hot load | peak | paths right |
|---|--:|--:|--:|--:|--:|
| plain 501 | 162 → 171 | 259,268 → 263,533 | 2,616 → 2,698 | 66% → 61% | 98.9% → 99.2% |
| hubs 1 | 228 → 197 | 639,197 → 649,314 | 4,789 → 4,139 | 67% → 72% | 99.2% → 98.3% |

The change was not measured by itself at full size.

## What remains

Each way learns only from its own replies. So many more stale ways that start at the same moment could still overrun a router before their first replies are back.
