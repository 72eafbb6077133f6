# A loop's distance is off by one beside a router that forwards expired packets

## Who found it

The audit's new gate on distances and endings, in a panel of `field` and `rough` rounds.

## How it showed

Two looping targets of one network had a `hop` that was off by one, in all 4 of its rounds. A drawn loop shows
it for every target.

## Cause

Not found. Such a router's successor answers two hop limits, and the census's reading of loops seems not to
allow for that.

## Fix

None was tried: it was found after the last merge.

## Test

`tests/planner/test_open_gaps.py::test_such_a_loops_last_hop_has_its_true_distance`, an expected failure.

## Cost

None.
