# A path listed one side of a balancer alone

## Who found it

The full test suite.

## How it showed

One of 384 paths lacked a branch in `tests/cases/test_timing.py`, `balanced-5`.

## Cause

Two things met.

- A spot on one of two branches was calibrated by 12 flows. If most took that branch by luck, a few flows were thought enough, and a prefix was called a stranger far more often than 1 in 1,000.
- That prefix stayed in a tail whose own prefix had joined another tree. The builder took a tree's steps only from replies toward its members, so this tail had none.

## Fix

A branch is never thought to get more than half the flows. Replies toward a tree's own prefix give it steps even after that prefix has left.
The second fix alone mends the case, on the same probes.

## Test

That case, which was an expected failure, and the first two tests of `tests/planner/test_spots.py`.

## Cost

Up to 7 more flows for a stranger, at a spot that some of the tree's own flows miss.
