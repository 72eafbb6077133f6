# A loop that reads in two ways has no last hop

## Who found it

The seeded storms, once they checked for targets that were given up.

## How it showed

In 4 of 312 stormy rounds one looping target ended `unfinished: inconclusive`. Faults do not cause it.

## Cause

The census no longer guesses a loop's last router where the replies fit two: see [loops
misread](loops-misread.md).

## Fix

None. Leaning one way left 17 of 10,350 loops wrong in place of 10, and a false last hop is worse than a
missing one.

## Test

The seeds in `bench/expected_failures.json`, which must fail in just this way. `python -m
bench.simulated_faults --seeds 312 --record` writes that list again after a change that redraws flows.

## Cost

Such a map is `partial`.
