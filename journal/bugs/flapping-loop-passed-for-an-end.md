# A loop that came and went passed for the end of a path that looped further on

## Cause
The verifier took every router that a flow met in two turns for a member of its prefix's loop. If the route had changed between two loops, the further one's routers then contradicted nothing.

## Fix
They are members only if that flow's answers have held, or waver as behind a per-packet balancer. Otherwise they are replies from beyond the end, which is withheld as `unstable`.

## Test
`test_a_loop_that_comes_and_goes_before_a_lasting_one_is_no_end`. Such a loop's way back can still be published as a link.
