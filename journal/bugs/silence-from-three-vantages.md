# Three vantages that met no router gave a target up

## Who found it
A developer, a model, who let the simulator's storms last for whole rounds.

## How it showed
Seed 415 of `bench.simulated_faults`, with incidents for 250 s: six targets ended `no_reply`, which the calm round had traced.

## Cause
Three of the four vantages stood right behind the silent router at which those paths ended. The census asked three vantages at most, whether
they had an opinion or not, and a successor drew just those.

## Fix
Until one has met a router, six are asked. A target that only an absent vantage, or one in very many, can see may still be given up.

## Test
`tests/planner/test_given_up.py::test_vantages_that_meet_no_router_leave_a_target_to_the_others`. Two of its four seeds failed before.

## Cost
Twice the probes toward a target for which no router at all answers. It was not timed.
