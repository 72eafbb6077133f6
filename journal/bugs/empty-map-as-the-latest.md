# An outage's empty map passed for the latest, and for the one before

## Who found it

An independent tester of the clients, a model.

## How it showed

After a round that traced nothing, `fetch --state` and `serve --state` gave its map as the latest. The next
round's default diff was against it, and said that nothing had changed.

## Cause

Five places took the highest number. Only the fleet's state and `--out` knew of empty maps.

## Fix

`maps.manifest.latest_of` is the one rule. The API resolves `latest` through it, the page asks the API, and
the default diff skips empty maps. The client does not count an empty map that it asked for by number as one
that the latest must reach.

## Test

`tests/api/test_one_map.py`: `test_an_empty_map_is_neither_the_latest_nor_the_one_before` and
`test_a_states_latest_map_is_its_newest_good_one`.

## Cost

The client makes one more request when it first asks for a higher number.
