# Loss kept fast routers at their wary start

Where some routers had proved tight, a router of 100 a second was still asked under 15 times a second after 4,000 replies.

## Cause
Each miss took back what 20 replies had earned, and loss alone makes a miss for every 25.

## Fix
After a router's first 150 replies, a miss counts ever less. [The figures](../budget/what-a-dirty-round-waits-for.md#the-wary-start).

## Test
`test_so_does_one_behind_a_lossy_link` in `tests/budget/test_learned_limits.py`.
