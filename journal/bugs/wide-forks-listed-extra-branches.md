# A prefix was given branches of a wide fork that it never takes

## Who found it

A developer of the spots, a model, by reading.

## How it showed

Among prefixes that are balanced over 6 or 12 routers, one that takes a single one of them listed all. `crossing` reckons with those as ways round.

## Cause

Each branch had a spot of its own, which costs the square of the width. So forks of over 4 had none.

## Fix

A fork of 5 to 16 gets one spot, whose flows serve all its branches. The tree's own prefix weighs them first, with 12 flows for each. A prefix is a stranger
if it lacks one that the tree's flows still take.

Wider forks get none, nor do jobs that afford only a few spots.

## Test

`test_a_prefix_lists_only_its_own_branches_of_a_wide_fork` in `tests/planner/test_spots.py`.

## Cost

Those drawn rounds take 28 to 62% more probes, and 87 to 150 s for 60 to 72, with the strangers' trees.
