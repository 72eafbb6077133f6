# A route change passed for a per-packet balancer

## Who found it
Our own rounds at 50 times `churn`, and a test of reroutes once its flows were redrawn.

## How it showed
A bundle lost a link while one proof was under way. Links that had been proved long before became `per_packet`, and a finished tree was traced again.

## Cause
That proof wavered, which reopens the proofs at its ends. Their flows had moved too, so they wavered and reopened the next. Their repeats also counted as their tree's latest answers.

## Fix
A reopened proof first asks each end once more. If one other router answers there 32 times in a row, the route has changed, and the first proof stands.
A repeat of a known answer no longer prolongs its tree. The one proof that the change interrupts still doubts its own pairs, since a single earlier answer fits a rare branch as well.

## Test
`test_but_a_route_that_has_changed_since_is_no_balancer` in `tests/planner/test_proving.py`.

## Cost
Two more probes for each reopened proof, and a few more behind a per-packet balancer.
