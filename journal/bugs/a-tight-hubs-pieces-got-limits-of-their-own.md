# A tight hub's pieces got limits of their own

**Partly open.** A hub of 20 replies a second is listed by one of its addresses, and ignores Echoes. Its drops should end once its 16 pieces share a pool. They did so within a minute in 5 of 14 seeds, and as often before the planner got faster. The test's one seed had hidden it.
After such a failure the next round's first 30 s lost 54 to 69% of its probes there, and 32 to 48% with the slower planner.

## Cause
In the one failing round that was traced, each piece was given a limit of its own before the pool's test had a verdict. That ends the test, and `Pools.take` ignores the misses of pieces with limits, so no other begins. Together those limits exceed the router's.

Those limits came from one replay of all the pieces together, which had thus shown that they share a bucket.

## Fix
Three or more pieces that one bucket explains are pooled at its rate, unless their family has outrun it or limits are common.
Seeds 1 to 6 all failed before, with 1,064 to 1,989 drops in 90 s. Now 8 of seeds 1 to 10 pass, with 115 to 619 drops, and none in the next round.

## Left
In the other two, a seventh of the overruns came after the first minute. A guess: the pool's rate is a little too high, and the listed address keeps slots of its own beside it.

## Test
`test_so_they_do_at_a_tight_one_that_is_half_listed` in `tests/budget/test_pools.py`, and `test_three_of_them_are_held_to_it_together` in `tests/budget/test_learned_limits.py`.
