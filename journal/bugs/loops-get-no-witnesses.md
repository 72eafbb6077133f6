# A loop on most vantages' way passed for the prefix's end

## Who found it

A developer of the census, a model, by reading the code.

## How it showed

Eleven vantages of twelve met a loop in their provider, and the twelfth reached the targets. All six were published as loops, with the provider's router as their last hop.

## Cause

Two vantages that agree settle an end, and only ends other than loops were then put to witnesses.

## Fix

Loops are put to witnesses like any other end.

## Test

`tests/planner/test_loop_witnesses.py`. `field` 1029 in `test_odd_loops.py`, which was expected to fail, passes with the new flows. Seed 2113 still shows that bug.

## Cost

Each witness walks the whole loop, at the cost of its two routers. In the census alone, two `plain` networks took 3 and 8% more probes,
and 8 and 20% more time. One with 60% loops took 1,100 s for 200.
