# One vantage tested a whole block at a router that limits each source

A drawn round of 400 targets behind a last hop of 10 replies a second for each source took 158 to 175 s on five seeds, and 207 s on a sixth.

## Cause
A block's prefixes are tested for a second last hop at one place, and so from one vantage. When both blocks drew the same one, 368 probes waited for its 5 slots a second.

## Fix
At such a router, all vantages that come the same way share the prefixes. Eight seeds take 140 to 145 s.

## Test
`test_a_budget_for_each_source_is_kept_and_used_by_all_at_once` in `tests/budget/test_configured_limits.py`.
