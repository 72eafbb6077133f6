# One prefix was traced again and again

**Found by** a cold round of 600 vantages and 400,000 prefixes (`meridian` 600417), on a network that never changed.

**How it showed.** The round had sent 98% of its probes after 40 minutes. One dark prefix was traced again four times, for about 14 minutes each, and the round was cancelled during the fourth. Two more were allowed.
Since the paths of a prefix whose retraces run out are withdrawn, it could also have ended without paths, in a `partial` map.

**Cause.** Its saved rows show a per-packet balancer before the last hop, with branches of several lengths and silent routers. In each retrace, some vantage's second look at a silent end drew another router than before.
The second look marked the prefix as outdated by itself, and so went round the bound that all other alarms have (`MOST_ALARMS`). 0.4.0 has the same line.

**Fix.** Another router at a silent end is an alarm like the others. A true move is still caught by the tree's own check. A loop or a refusal that has passed still voids its replies each time, since those are false.

**Test.** `test_second_looks_that_always_differ_cost_no_more_than_other_alarms` plants the false alarm: six retraces before, and at most three now. No drawn network was found that raises it by itself. The large round was not run again.

**Cost.** None in probes or time. What remains: such a prefix can still be traced three times more, each from an empty graph, which would be 42 minutes in that round.

**Since then.** The bound on alarms threw true doubts away too, and is gone. Such a second look is now repeated, and raises no alarm if two routers answer.
Repairs run side by side, and on the round's graph: see [finite credit](../changes/credit.md). The tests are in `tests/planner/test_credit.py`, and replace the one above.

**Later.** That test went with the alarms' own bound. `test_an_alarm_that_outlasts_the_repairs_is_published`, in `tests/planner/test_credit.py`, succeeds it.
