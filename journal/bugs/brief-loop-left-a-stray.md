# A loop that one probe met left its reply on a path

Known from our own random outages.

## How it showed

A path had a false branch, or `unknown` hops past its end. Of 24 drawn rounds with a loop or refusal of 0.03 to 0.3 s, two had such paths.

## Cause

The rechecks see a loop only by a whole turn of one flow, or two turns between flows, and leave the census to itself. A pair's own reply always went into its path.

## Fix

When a shard closes, it repeats each rare probe whose reply came from past the prefix's end, from two hops further than the vantage has met that router, or from an address without a link.
The builder sets aside any reply that 8 repeats, 40 s or more later, did not draw. Both rounds then had all paths right.

An independent test of this fix, with a detour of 12 s, showed three holes. The rechecks' own replies were not read, one further hop did not count from another vantage, and the same router's refusal passed for the stray's repeat.

A stray that fits a known router at a known distance is not asked about. Nothing tells it from a branch.

## Test

`tests/planner/test_strays.py`, and `test_a_loop_that_only_one_probe_met_leaves_nothing_on_a_path` in `tests/maps/test_false_branches.py`.
Five ways to aim such a loop in a whole round all passed before the fix too, and were not kept.

## Cost

Three of those rounds that met no stray sent no further probe, and the two others 9 and 44. It was not measured apart on large rounds.
