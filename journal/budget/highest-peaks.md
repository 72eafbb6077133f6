# The highest peaks after the budget's fixes

All at 36e33863, with the default share of 0.5. No router was overrun in any of these rounds.

| rounds | highest peak, % of a rate |
|---|--:|
| 192 `small` ones in virtual time: `plain`, `operators`, `narrow` and `crowded`, cold and warm | 100, then 90; all others under 85 |
| 600 vantages and 400,000 prefixes on real processes, cold | 71 |

The 100 was the cold round of `operators` 800116. On another machine that seed drew other flows, and peaked at 84.
There the router was unlisted, and answered from 18 egress addresses. The likely cause is that its pieces had their own accounts until alias probes tied them; the moment of the peak was not looked at.
Such a round has no slack left, so another seed can be expected to overrun such a router.
