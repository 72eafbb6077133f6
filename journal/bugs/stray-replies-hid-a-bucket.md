# Stray replies hid a bucket

An unlisted hub of 10 replies a second dropped 12% of its replies in one of ten drawn rounds, and 1 to 4% in the others.

## Cause
A replay took the bucket for empty only beyond the deepest fill that any reply had found. In one burst the log had two replies more than the bucket could have given, beside four Unreachables.
No later miss came as deep, so 60 misses explained nothing, and only a test found the limit.

## Fix
The replay also tries the depth that 95% of the replies stay under, down to three tokens below the deepest. That round dropped 2.8%, and six on new seeds 1.2 to 3.3%.
On the recorded fits of two other networks, no limit came sooner, later or anew.

## Test
`test_a_few_stray_replies_do_not_hide_a_bucket` in `tests/budget/test_learned_limits.py`.
