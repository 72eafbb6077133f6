# Links' delays

## The problem

`path` gave one time for each hop, and a third of the steps went down. Nothing said where delay is added.

## The design

A link's delay is half of the rise in one flow's round trip from its near end to its far one: the median for each vantage, and a weighted mean of those.
The two replies come back by different ways. That error grows with the distance from the vantage and does not average out over flows, so only the nearest
vantages count, and the spread is at least a share of their round trip to the link. A delay is published where the spread is within 2 ms or a tenth.

Six simulated networks with 6 to 12 vantages, judged by the emulator's delays to that tolerance:

| share of the round trip | links with a delay | right | right among links over 10 ms |
|---|--:|--:|--:|
| 2% | 40 to 59% | 85 to 94% | 67 to 86% |
| 3% | 33 to 56% | 89 to 98% | 75 to 95% |
| **4%** | 27 to 50% | 94 to 99% | 83 to 97% |

On five new `small` networks, 42 to 58% of the links had a delay, and 93.8 to 97.1% of those were right; among links over 10 ms, 77 to 92%.

Not built: a regression of the rise on the distance, over all vantages. In the emulator each router's way back is a fixed multiple of the way there, so it should
give many more links a delay. Real return paths follow no such line.

## Cost

No probes. The builder needs 0.3 µs of CPU for each reply, over a third of it in one thread: 1.9 s for 5.8 million.
