# A tail's members followed its leader to another provider

Found by an independent test of agents' faults, on real processes.

## How it showed

One of four agents was paused for 35 s. Then 8 to 14 of its 321 paths led by a provider that they never take.

## Cause

A prefix that differed for a returning vantage got a whole tree under its own id. If it had led a tail, that tail's members were left in it.

## Fix

Such a prefix is outdated, and the usual repair traces it again with its dependants. The separate way of setting it apart is gone.

## Test

`test_a_tail_keeps_its_members_where_its_leader_differs`, in `tests/shard/test_late_regions.py`.

## Cost

Those prefixes get a second census, but share their new trees.
