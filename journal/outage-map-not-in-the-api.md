# An outage's map is kept, but the fleet's API denies it

## Who found it

An independent tester of the fleet under load, a model.

## How it showed

After a round that heard nothing, `/v1/maps` was `[1]` and `/v1/maps/2` gave 404.

## Cause

`FleetBackend.versions` stops at the latest good map, where it should stop at the last published one.

## Fix

None was tried: it was found after the last merge.

## Test

`tests/maps/test_open_reasons.py::test_the_fleet_lists_a_map_above_its_latest`, an expected failure.

## Cost

None.
