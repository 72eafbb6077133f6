# A true end was withdrawn because the census came by a longer branch

## Who found it

The test suite, on a new draw of flows.

## How it showed

All paths of one tree ended with `unknown` after their true last router, and `test_prefixes_announced_through_one_provider_get_their_own_paths` had 92.6% for its 93.

## Cause

The builder withdraws the end of a tree that never comes near its last hop, if the census met that further away. Here the spine ended at another interface
of the last hop, behind a router that answers from its egress. And the census's flow had taken a longer branch.

## Fix

The distance is the least at which that vantage met the last hop (`maps/shortfalls.py`).

## Test

`test_an_end_stands_though_the_census_came_by_a_longer_branch` in `tests/maps/test_mended_paths.py`.

## Cost

No probes.
