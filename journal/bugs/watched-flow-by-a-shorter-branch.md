# A watched path went on past its last hop

## Who found it

An independent tester of the planner's fixes, a model.

## How it showed

Behind a per-flow balancer with branches of two lengths, 11 of 32 watched paths had an `unknown` hop after the last. Unwatched, all were right.

## Cause

The path is the pair's one flow, but its replies by the longer branch still counted as a sign that it went on.

## Fix

For a pair that shows one flow, replies from the tree's other known branches are left out. A reply from an unknown router further on still puts it in doubt.

## Test

`tests/planner/test_watched_branches.py`; all three seeds failed before.

## Cost

None measured.
