# Links on a slower branch had no delay

## Who found it
An independent test of the fixes to answers, on real processes.

## How it showed
`b near|far z e`, balanced per flow, with `far` 40 ms away. Four links had no delay, and `path` named no slowest link. 0.4.0 gave 40 ms.

## Cause
Since 2c9236dc, a router counts as slow to answer if a target behind it answers sooner. That compared any two flows, and the target's had taken the quick branch.

## Fix
Only replies to one flow are compared.

## Test
`test_a_branch_that_is_slower_than_the_targets_flow_keeps_its_delays` in `tests/maps/test_delays.py`.

## Cost
None.
