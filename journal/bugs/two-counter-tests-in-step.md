# Two tests of counters bore each other out

## Who found it
The audit of `meridian` 700201, at d0c8ec38: two routers were one, which made 15 of 217,782 pairs of aliases false.

## Cause
Routers A and B had counters near zero. A new address of A was tested against B, while a new address of B was tested against A.
The saved probes show both tests turn for turn within a second of each other, from 874 to 891 s, on a machine that was short of CPU.

A test draws three ids from one side and one from the other, so that separate counters drift apart. Here each test's one was the other's three.
Both counters rose by four in each turn. The rule that waits when ids are given twice applies only to wide gaps, and these were 1.

## Not fixed
No fix has been tried. Drawing a random number of ids in each turn would break the symmetry.

## Test
`test_two_tests_across_the_same_two_routers_do_not_bear_each_other_out`, expected to fail.
