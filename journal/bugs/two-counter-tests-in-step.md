# Two tests of counters bore each other out

## Who found it
The audit of `meridian` 700201, at d0c8ec38: two routers were one, which made 15 of 217,782 pairs of aliases false.

## Cause
Routers A and B had counters near zero. A new address of A was tested against B, while a new address of B was tested against A.
The saved probes show both tests turn for turn within a second of each other, from 874 to 891 s, on a machine that was short of CPU.

A test draws three ids from one side and one from the other, so that separate counters drift apart. Here each test's one was the other's three.
Both counters rose by four in each turn. The rule that waits when ids are given twice applies only to wide gaps, and these were 1.

## Fix
The evidence was there: both routers gave the very same ids. A turn whose ids a second counter gave too now counts as odds of only 3, and the next draws 1 to 6 ids at random, which another test cannot keep matching.

Rings of two to four scripted routers, each tested against the next, had a false alias in 30 of 60 runs before, and in none of 300 after.
The cost, on 250 scripted routers in virtual time, as means of two seeds, before and after:

| counters start | alias probes | seconds | recall |
|---|--:|--:|--:|
| under 100,000 | 16,563, 16,641 | 46, 45 | 1, 1 |
| under 200 | 26,875, 31,351 | 140, 151 | 1, 1 |
| all at zero, found within a minute | 18,538, 24,625 | 120, 130 | 0.994, 1 |
| all at zero, found within 5 s | 27,826, 31,422 | 163, 145 | 1, 0.998 |

## What failed
Resting after such a turn, as after a wide one, also ended the false aliases. But in a crowd that starts at zero many true tests ran out of rests, and recall fell to 94%.

## Test
`test_two_tests_across_the_same_two_routers_do_not_bear_each_other_out` and `test_a_ring_of_tests_does_not_bear_itself_out`.
