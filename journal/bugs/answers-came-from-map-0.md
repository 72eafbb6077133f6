# Answers came "from map 0" during an upgrade

## Who found it
An independent test of upgrades.

## How it showed
The commands printed that when they asked the last release's API.

## Cause
Its answers name no map, and the default was printed.

## Fix
The line says that the fleet does not name the map.

## Test
`test_an_answer_that_names_no_map_is_not_from_map_0` in `tests/maps/test_support.py`.

## Cost
None.
