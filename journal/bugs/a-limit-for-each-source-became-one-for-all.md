# A limit for each source became one for all

A last hop that gives each source 10 replies a second was held to 10 for all in 3 of 20 drawn rounds, and in none of 17 before the planner got faster. That costs time in this round and the next.

## Cause
While one vantage asks, both kinds of limit explain the same misses. A further miss could tip the score toward a limit for all, or be left over and fit one. The router's own limit then counts as the likelier, so it stayed.

## Fix
One vantage's probes yield no limit for all at a rate where one for each source has been found, or fits and is the likelier. All 20 rounds now keep the right kind.

## Test
`test_last_hops_with_linuxs_default_limit` in `tests/budget/test_second_rounds.py`.
