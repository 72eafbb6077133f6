# An absent agent changed other vantages' endings

## Who found it
An independent test of the maps and their comparison.

## How it showed
The only vantage that gets past an origin's filter was down for a round. `diff` marked all pairs `ending`, from reached to dark.

## Cause
Two vantages' endings were compared, unless one of them contradicted that.

## Fix
One of the two tracers must have seen both endings. Otherwise the pairs are `unconfirmed`.

## Test
`test_an_ending_has_not_changed_just_because_its_only_witness_was_away` in `tests/maps/test_changed_pairs.py`.

## Cost
None.
