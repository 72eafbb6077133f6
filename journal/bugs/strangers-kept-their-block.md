# A block with strangers stayed in memory

## Who found it

A developer of the census, a model.

## How it showed

`tests/planner/test_memory.py` failed on some draws of flows.

## Cause

An origin kept the tasks that span its strangers' trees, and each of those leads back to the origin.

## Fix

It drops them when its prefixes are placed.

## Test

`test_nor_does_one_with_strangers` in that file. The first test's present draw passes without the fix.

## Cost

None.
