# A map with different damage on each replica was lost whole

## Who found it

The project's own records, read by a model that listed the known bugs.

## How it showed

One flipped bit in a different file of each copy lost the map, or the job.

## Cause

A bundle was only ever copied whole.

## Fix

A reader that finds no sound copy asks each replica what its damaged ones still hold, and takes each file from
wherever it is sound. A file that is damaged everywhere still loses the bundle.

## Test

`test_a_map_is_mended_from_copies_with_different_damage` in `tests/store/test_bundles.py`.

## Cost

None while a sound copy exists.
