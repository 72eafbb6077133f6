# A tight hub's pieces got limits of their own

**Open.** A hub of 20 replies a second is listed by one of its addresses, and ignores Echoes. Its drops should end once its 16 pieces share a pool. They did so within a minute in 5 of 14 seeds, and as often before the planner got faster. The test's one seed had hidden it.
After such a failure the next round's first 30 s lost 54 to 69% of its probes there, and 32 to 48% with the slower planner.

## Cause
In the one failing round that was traced, each piece was given a limit of its own before the pool's test had a verdict. That ends the test, and `Pools.take` ignores the misses of pieces with limits, so no other begins. Together those limits exceed the router's.

## Not tried
Counting a piece that misses while idle as a suspect even if it has a limit.

## Test
`test_so_they_do_at_a_tight_one_that_is_half_listed` in `tests/budget/test_pools.py`.
