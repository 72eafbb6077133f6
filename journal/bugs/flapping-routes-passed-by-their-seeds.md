# The test of flapping routes passed, though such rounds are still slow

`test_a_round_ends_within_four_times_a_calm_ones_time[flapping_routes]` was a strict expected failure. At dccc265e it failed CI, because both of its seeds had come within its limits. No guard had broken.

Measured at b48c4a79, in virtual time:

| Seed | Calm, s | Flapping, s | Times as long | Mixed paths |
|---|---|---|---|---|
| 11 (the test's) | 164 | 505 | 3.1 | 0 |
| 12 (the test's) | 150 | 491 | 3.3 | 0 |
| 13 | 130 | 500 | 3.8 | 0 |
| 14 | 129 | 643 | 5.0 | 0 |
| 15 | 134 | 684 | 5.1 | 0 |
| 16 | 124 | 998 | 8.1 | 1 |

Each flapping round traced all targets whose routes held still, and published no false fact.

So the mark was removed, though three of four other seeds took over four times as long. Which change had moved the two seeds was not sought.

The next change to the planner, [side-by-side probes at a dark end](silent-branch-left-an-end-unstable.md), took seed 12 to 4.5 times, with all targets traced and no false fact. One run cannot tell a cost from a redraw.
The mark is back, the test is as it was, and [the known issue](../../docs/known-issues.md) stays.
