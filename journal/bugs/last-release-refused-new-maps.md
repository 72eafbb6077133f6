# The last release called every new map damaged

## Who found it
An independent test of the day's fixes, before any release had them.

## How it showed
0.4.0 refused a new map for an unexpected `target_ms`, which would have broken a rolling upgrade.

## Cause
Two fixes added a column to an existing table of the index. 0.4.0 ignores unknown tables, but not unknown columns.

## Fix
Both have tables of their own.

## Test
`test_the_last_release_can_open_a_new_map` in `tests/maps/test_released_maps.py`.

## Cost
None.
