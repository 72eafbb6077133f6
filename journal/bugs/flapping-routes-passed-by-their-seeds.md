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

The mark is gone, and the test's seeds and limits are as they were. But three of four other seeds take over four times as long, so [the known issue](../../docs/known-issues.md) stays. Its expected failure is now the case of killed shards alone.

Which change moved the two seeds was not sought. Any that redraws the flows may move them back.
