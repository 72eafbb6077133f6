# A late check left a hop of the old route in a path

## How it showed

One vantage's way grew by a hop, and the shard crashed ten seconds later. In about one drawn round in ten, up to 3 of 144 paths then listed an old and a new router at one hop.

## Cause

A tree had few answers from that vantage, and none from a router that the route had left, so its own check passed. Another tree's check found the change, but almost a minute after it.
Trees that were finished over 30 s before that moment were left as they were, though this one had been traced across the change.

A wrong guess: that a successor forgets the changes that its predecessor has found. It does, but here none had been found yet.

## Fix

The 30 s are counted from the first answer of an interface on the new way, if there is one.

## Test

`test_a_change_on_one_vantages_way_has_only_that_one_walk_again` in `tests/planner/test_rerouting.py` met it, but does so only with some flows.
