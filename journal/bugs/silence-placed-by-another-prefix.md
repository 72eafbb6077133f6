# A silence was called `placed` on another prefix's results

Found by the audit, once it judged every pair of a small map.

## How it showed

A prefix in the wrong tree had that tree's silent hop, marked `placed`, where a router answers.

## Cause

The mark needed only the vantage's results toward the tree's leader or its base. That the prefix shares their way is itself inferred.

## Fix

Only the pair's own results place a silence. The others stay `silent`, as inferred hops.

## Test

`test_a_silence_says_whether_its_distance_was_measured`, in `tests/maps/test_support.py`.

## Cost

Most silent hops lose the mark, on stored maps too.
