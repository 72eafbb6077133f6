# A limit by the window was never learned

A router that allows 100 errors in each 10 s dropped about 70% of its replies in every round. An independent tester, a model, found it from vendors' defaults.

## Cause
Only evenly filling buckets were replayed.

## Fix
[A test by asking less](../budget/asking-less.md), which needs no model of the limiter.

## Test
`tests/budget/test_backoff.py`. With real processes, that router dropped 204 replies in the first minute, and none of 312 after it. The limit was learned as 9.5 a second.
