# Proofs that a repair had outdated were misjudged, both ways

Found by our own tests once the flows were redrawn, and by an independent test on real processes.

## How it showed

After a passing loop, one map had that loop's link. Another lacked two true links, which were `per_packet`.

## Cause

A passing loop's link was excused if its prefix truly loops, even elsewhere. And a planner's doubt outlasted a repair, while the longer proof that had answered it did not.

## Fix

Of a prefix that was traced again, only the links at its last hop are excused. A suspect's full proof counts though its results are outdated.

## Test

`test_the_map_keeps_nothing_of_an_outage` in `tests/planner/test_passing_ends.py`, and `test_an_outage_costs_only_its_own_origin_a_second_trace` in `tests/planner/test_rechecks.py`.

## Cost

No probes. A true loop of three routers can have one link doubtful after a second trace.
