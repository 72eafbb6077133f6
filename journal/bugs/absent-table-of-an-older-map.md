# Some paths of the second release's maps gave a traceback

## Who found it

A developer of the coordinator, a model, while auditing a map of 5ea5549. No release had the bug.

## How it showed

`audit` and `path` ended with an `OverflowError`.

## Cause

A table that an older map lacks stood in with 32-bit columns, and a key's halves are taken with a 32-bit mask.

## Fix

Those columns have 64 bits.

## Test

`tests/maps/test_released_maps.py` asks for every pair of both releases' maps.

## Cost

None.
