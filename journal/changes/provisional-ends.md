# Answering a live trace into silence

## Problem
A trace to a dark prefix asked nine silent hops, each twice, waiting 3.6 s each time. Most prefixes are dark.

## What was tried
| way | seconds for a dark prefix |
|---|---|
| as before; 30 prefixes of `small`, seed 1, virtual time | 16 to 29 |
| stop after two silent hops, at 5 s, once the first hop has answered again; the same prefixes | 4.3 to 6.1, with the same 30 last hops |
| the same with real processes, 16 prefixes of seed 4 | 4.2 to 9.0; four over 6 |
| and ask the next hop as soon as the last has left, two at most unanswered | 3.7 to 6.3; one over 6 |

Virtual time hid the walk itself: 20 hops, each a booking and a round trip of up to 300 ms. Asking ahead costs about 14% more probes toward a router that refuses.
It overran none at 10, 20 or 100 replies a second, with 36 traces at once. But on `field`, seeds 7 and 8, 128 traces without a map drew drops at 3 routers with unlisted limits, against 1 before.
So a prefix that the map has as refused is traced the old way. There, too, 3 of about 95 provisional last hops differed from the thorough ones; on `plain` none did.

Two silent hops would end too many traces early, so the longest silence of the mapped path is added. Probes to one dead address go three at a time, for fear of neighbour discovery,
so each vantage takes its own address in a dark prefix.

## Comparing with the map
300 pairs of an unchanged network, with real processes. Taking any router off the mapped path as a change would have flagged 15. Calling it a branch if known routers lead back at the same hop left 7.
Five of those were loops, and two a balancer's branch that is one hop longer. Now a loop is compared only up to its first turn, and a branch may differ by a hop. Against the next, warm map of that network, 5 of the 300 were on another path and 30 on another branch.
