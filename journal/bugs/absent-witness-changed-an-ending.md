# An absent agent changed other vantages' endings

## Who found it
An independent test of the maps and their comparison.

## How it showed
The only vantage that gets past an origin's filter was down for a round. `diff` marked all pairs `ending`, from reached to dark.

## Cause
Two vantages' endings were compared, unless one of them contradicted that.

## Fix
If one ending is a silence, one of the two tracers must have seen both. Otherwise the pairs are `unconfirmed`.

## Tried and failed
Demanding that of all endings hid an outage of all vantages whenever the old tracer was away. An independent test of the fix found that.
Accepting a tracer whose other path was whole brought the bug back, as that path was only inferred.

## Test
`test_an_ending_has_not_changed_just_because_its_only_witness_was_away` in `tests/maps/test_changed_pairs.py`.

## Cost
None.
