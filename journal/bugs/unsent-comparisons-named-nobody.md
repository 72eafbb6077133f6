# A vantage that left before its comparisons was not named

Found by an independent test of agents' faults, on real processes.

## How it showed

An agent stopped for good once the trees stood. Up to a quarter of its paths were wrong, and 2 of 12 maps were not partial.

## Cause

Only probes that were given up toward a tree's leader counted as lost work.

## Fix

Those toward its members count too, until the vantage is back and has compared them.

## Test

`test_a_vantage_that_never_came_back_to_compare_a_member_is_named`, in `tests/maps/test_omissions.py`.

## Cost

A large fleet's shard keeps a list of each class's members.
