# After an upgrade the latest map went back

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

Under 5ea5549 a round was cancelled in an outage, and its map 2 was the latest. After the upgrade, readers got 1 at every restart, and for good once the control store was lost.

## Cause

[The new rule](cancelled-maps-oust-good-ones.md) for such maps was applied by their readers, and so to old maps too.

## Fix

The builder applies it, and writes `cancelled_in_outage` into the manifest. A map without that is judged as it always was.

## Test

`test_a_cancelled_map_that_an_earlier_release_made_the_latest_stays_so` in `tests/coordinator/test_recovery.py`.

## Cost

One more key in such a manifest.
