# Checks that a vantage hears waited behind a silent hop

**Found by** the fault test `test_under_overload_the_round_runs_late`. Its round took 597 s and missed the limit of 600 with its start, where an earlier run of the test took 464 s.

**How it showed.** For three minutes a few walks of the sample asked one hop every 15 s.

**Cause.** After a silence, a vantage checks that it still hears. To spare a hot gateway it asked hop 2, which was silent, and then a whole wave. It did so each time, as it remembered only hop 1's answer.
The checks' flow led to a dead address. Since [no probe there is exempt](../../docs/budget.md) from the guard for neighbour discovery, each silence held up all others for 3.3 s.

**Fix.** A vantage that knows no other answering hop tries another each time. The fault test is unchanged.

**Test.** `test_a_silent_router_stands_in_for_a_hot_gateway_only_once`: 18 silent probes in ten checks before, and 2 now.

**Cost.** None.
