# A lost vantage left `unknown` hops in a map that was not partial

## Who found it
A review of the limits.

## How it showed
A vantage's second router is silent, and its agent dies 50 s into the round. All its paths had an `unknown` hop, and the map named nothing as missing.

## Cause
Only that vantage could meet the silence again, and the second look was given up without a record.

## Fix
It is recorded like any probe that a lost vantage owes, so the map is `partial` with `lost_paths`.

## Test
`test_a_silence_that_only_such_a_vantage_passes_is_unknown` in `tests/planner/test_passing_silences.py`.

## Cost
None.
