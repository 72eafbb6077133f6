# A flapping route taught a limit

A router that dropped nothing ended a round with a limit of 8.5 a second.

## Cause
While a route was withdrawn, 198 probes that expected the router went unanswered. Nearly all were unsure, and they had ended 40 s before a few sure ones started a test.
So many misses spared the cure its confirmation.

## Fix
Only sure misses do that. See [the other changes](../budget/misses-must-follow-the-rate.md).

## Test
`test_nor_do_routes_that_come_and_go` in `tests/budget/test_pools.py`.
