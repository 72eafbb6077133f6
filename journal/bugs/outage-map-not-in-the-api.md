# An outage's map was kept, but the fleet's API denied it

## Who found it

An independent tester of the fleet under load, a model.

## How it showed

After a round that heard nothing, `/v1/maps` was `[1]` and `/v1/maps/2` gave 404.

## Cause

`FleetBackend.versions` stopped at the latest good map.

## Fix

It stops at the last published one.

## Test

`test_the_fleet_serves_an_empty_map_above_its_latest` in `tests/fleet/test_hollow_maps.py`, on real processes. It
replaces an expected failure on a stub. Its empty map comes from a stuck build, since a round in a real outage takes
three minutes; that case was run once, and passed.

## Cost

None.
