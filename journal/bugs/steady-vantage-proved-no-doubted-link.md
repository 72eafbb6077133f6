# A steady vantage left doubted links unproved

## Who found it

`test_a_steady_vantage_settles_ends_behind_a_rare_long_branch`, after other flows were drawn.

## How it showed

A vantage that passes no per-packet balancer had `w c d b3|e f g`, with `b3` from another vantage's branch. Three true links stayed doubtful.

## Cause

The other vantage had walked first, and put those links in the graph as doubted. The steady walk that was to mend them took them for known, and asked for no proof.

## Fix

A mending walk proves each doubted link that it crosses.

## Test

That test, with seed 2, in `tests/planner/test_odd_paths.py`.

## Cost

One proof for each such link. Not measured.
