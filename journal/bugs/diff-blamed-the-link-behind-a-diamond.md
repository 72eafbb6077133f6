# `diff` blamed the link behind a diamond's end, with no alternative

## Who found it
An independent test of the clients, on real processes.

## How it showed
Paths now stopped on the two sides of a diamond. `diff` named the one link behind the diamond's end as down, and nothing else.

## Cause
The router at that end explains just the same missing links. But a router must outdo its wires to be named, and routers were never listed as alternatives.

## Fix
The other links of a router that explains just the same are alternatives too.

## Test
`test_the_links_into_a_diamonds_end_may_have_failed_as_well_as_the_one_behind_it` in `tests/maps/test_changed_pairs.py`.

## Cost
None.
