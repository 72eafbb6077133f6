# A silence was called `placed` on another prefix's results

Found by the audit, once it judged every pair of a small map.

## How it showed

A prefix in the wrong tree had that tree's silent hop, marked `placed`, where a router answers.

## Cause

The mark needed only the vantage's results toward the tree's leader or its base. That the prefix shares their way is itself inferred.

## Fix

Only the pair's own results place a silence. The others stay `silent`, as inferred hops.

`plain` 700132 still had a false one: the tree's measured steps had led on from the pair's own reply, though its way was shorter. Those steps now place nothing either.

## Test

`test_a_silence_says_whether_its_distance_was_measured`, in `tests/maps/test_support.py`, and `test_the_steps_of_its_tree_place_no_silence_for_a_member`, in `test_branches.py`.

## Cost

Most silent hops lose the mark, on stored maps too.
