# A router in sixteen pieces dropped two replies at full size

Open. In `meridian` 600301 at ce3eb32d, one unlisted router of 80,000 dropped 2 of its 5,721 replies, at a peak of 94 a second.

It answers from its egresses, and gives no Echo Reply, fragment id or Port Unreachable. Each of its 16 addresses in the map had an identity of its own.
In the 50 s around the drops, 585 of its 938 replies were to the reading of 17 looping prefixes, from 443 vantages. Searches drew 263.

So the calendars were kept, and their sum was too much. Counting unlike replies against a merge ([e001d467](hub-merged-into-strangers.md)) does not bear on it, since nothing was merged.
Tried and taken out: one account of 20 a second for the reading of an origin's loops. `crowded` 1 took 461 s with it and 267 s without, and the cost grows with the origin.
[Other fixes](guesses-that-split-or-raised-a-budget.md) bear on such routers, but this network has not been rerun.

The warm round that followed was worse: the same router dropped 89 replies, at a peak of 116, and another of 18 interfaces dropped 5.
