# A loop on most vantages' way passes for the prefix's end (open)

## Who found it

A developer of the census, a model, by reading the code.

## How it showed

Eleven vantages of twelve met a loop in their provider, and the twelfth reached the targets. All six were published as loops, with the provider's router as their last hop.

## Cause

Two vantages that agree settle an end, and only ends other than loops are then put to witnesses.

## Fix

None is kept. Letting `Stops.take` keep loops makes the test pass. But each witness then walks the whole loop, at the cost of its two routers.
In the census alone, two `plain` networks took 3 and 8% more probes, and 8 and 20% more time. One with 60% loops took 1,100 s for 200.
It also changes the flows of every round that has a loop, and there was no time left to test that widely.

A witness that first asks two far hops, and stops if both are in a loop, should cost far less. That was not tried.

## Test

`tests/planner/test_loop_witnesses.py`, an expected failure.

## Cost

None.
