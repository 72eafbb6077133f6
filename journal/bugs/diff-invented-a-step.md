# `diff` put a break at the wrong router, and invented a step

## Who found it
An independent test of the questions, the API and the client. Another, against reports from the field, found it too.

## How it showed
`b` of `a b c edge` lost its route. `diff` said "after c: was edge, now b".

## Cause
Without a fork, it paired the two paths' last steps.

## Fix
The ways part where the shorter one ends, and `ends` says which that is.

## Tried and failed
A null for the missing next hop made the last release's client fail against a new server.

## Test
`test_ways_part_where_one_of_them_ends` in `tests/maps/test_changed_pairs.py`.

## Cost
None.
