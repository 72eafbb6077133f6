# A limited refusal can pass for silence

## Who found it

The audit's new gate on distances and endings, in a panel of `field` and `rough` rounds.

## How it showed

Each of 4 `field` rounds had one or two targets of 3,000 that ended `dark`, where the last hop refuses them.
The last hop was right.

## Cause

Not found. It shows where replies are lost and the last hop limits its errors without being listed, so
probably every try of that prefix was dropped or lost.

## Fix

None was tried: it was found after the last merge.

## Test

`tests/planner/test_open_gaps.py::test_a_last_hop_that_limits_its_refusals_leaves_no_target_dark`, an expected
failure.

## Cost

None.
