# A leaked 2000::/6 entered AS paths

## Who found it
An independent test against reports from the field.

## How it showed
All unannounced addresses got its AS.

## Cause
Only ::/0 was left out.

## Fix
No route or target shorter than /16 gives an address its AS, unless the table has nothing longer.

## Test
`test_a_leaked_short_route_owns_no_address` in `tests/maps/test_ases.py`.

## Cost
None.
