# A watched pair's path was not the one that was measured

## Who found it

An independent tester of the map's truth, a model.

## How it showed

A prefix that came by a longer way got its tree's path, with the measured routers as second branches, cut off at
the tree's length. Once it also put a false branch into all 800 other paths.

## Cause

A pair's own replies only filled unknown hops. Its links were not proved, and its steps were lent to its whole
tree.

## Fix

The planner proves the watched flow's links. Where the tree's path does not hold that flow, the builder
publishes the flow (`maps/watching.py`). Only a tree's own prefix lends it steps, and the others their last hop.

## Test

`tests/maps/test_last_check.py`, and `tests/planner/test_sample.py` for the proofs. That test counted flow
objects, and now counts distinct flows, since a proof sends a copy.

## Cost

Rebuilt from the same results, five `small` maps lost 0 to 0.9 points of branch recall. Right paths changed by
0, 0, +0.9, +1.7 and -0.1 points.
