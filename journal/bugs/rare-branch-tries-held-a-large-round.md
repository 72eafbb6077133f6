# Tries for a rare branch held a large round

A round of 400,000 prefixes had sent 99% of its probes after 22 minutes. It then spent over ten more on some hundred dark prefixes, with 432 or 864 silent probes each, at 30 to 150 a second in all.

## Cause
A dark end that few prefixes share is tried for a rare long branch, if its last hop was ever seen behind a per-packet balancer. That held for ends whose own way had no such balancer.
Since the last looks run beside the work, "few" also counted only those that came due together, and a prefix could be listed twice.

## Fix
All prefixes that end alike are counted. And an end is first repeated 16 times: if its last hop answers them all, it lies on no rare branch.

Four repeats by the budget's identities were tried first, and cleared a false end in `test_the_last_look_gets_past_a_router_that_only_a_rare_long_branch_showed`.

## Test
`test_ends_on_no_rare_branch_are_not_tried_for_one` in `tests/planner/test_odd_ends.py`: 2,705 rechecks before.
