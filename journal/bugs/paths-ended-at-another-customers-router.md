# Paths ended at another customer's router

## Who found it
An independent test on networks of its own.

## How it showed
One router served six customers, whose routers answered from unique-local addresses, or at two hops. 60 of 72 paths ended at one and the same customer's.

## Cause
A hop without an identity is written under a made-up address. That was a hash of the named routers before and after it, and at the end of a path there is none after. So all six had one name.

## Fix
The hash also covers the addresses that answer on the way. In virtual time both of the tester's shapes have 0 of 72.

## Test
`test_and_so_do_those_behind_one_router` in `tests/planner/test_path_ends.py`.

## Cost
None.
