# One test of a counter held a slow round

With routers of 10 replies a second, `test_under_overload_the_round_runs_late` saved no result for a minute. In virtual time, 3 of 8 such rounds ended 95 to 110 s after their last trace.

## Cause
An unlisted router gets Echoes by the number of its known addresses, which came to 0.6 a second. So slow a test needs more turns too. The traces used to take long enough to hide that.

## Fix
Echoes slower than two a second may use one spare account of the whole fleet, of half a share. On 12 seeds the tail was then 10 s at most, and no router got over 5 Echoes in a second. The default budget never gets so slow.

Testing ties again sooner did not help: the tails were 68 to 209 s.

## Test
The same fault test, unchanged.
