# The estimate let a hop's wrong addresses pass one by one

## Who found it

A developer of the budget, a model, when other flows were drawn in an existing test.

## How it showed

On a map made wrong on purpose, the estimated share of right paths was 8 to 10 points too high in 3 of 10 runs. Its interval still held.

## Cause

A path listed three addresses at a hop that had one. The sample would miss each of the other two by chance 2.6% of the time, which is too
often to refute it. So the path passed.

## Fix

A hop's unseen addresses are also tested together, allowing for all the ways to choose so many of them.

## Test

`tests/planner/test_estimates.py`, which failed. Five seeds are now within 1.3 points.

## Cost

None in probes.
