# Empty maps piled up, and then took the places of good ones

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

With `keep_maps = 2`, an outage left five maps on disk. After it the last good map went, and an empty one
stayed.

## Cause

Pruning had one limit, counted in version numbers, which only a good map moved.

## Fix

The leader decides from the manifests which maps to keep (`coordinator/catalogue.py`), and the store can drop
single versions.

## Test

`test_empty_maps_neither_pile_up_nor_take_the_places_of_good_ones` in `tests/coordinator/test_recovery.py`.

## Cost

Not measured.
