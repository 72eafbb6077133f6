# A named address's flows went into more specific targets

## Who found it

An independent tester of the clients, a model.

## How it showed

The target `P::/48` had the address `P:5::1`, and `P:5::8000/113` was a target too. 461 probes for
the /48 went into more specific targets.

## Cause

Only the prefix's first 65,536 addresses were checked for other targets and blocked space, wherever
the named address lay.

## Fix

The whole prefix is checked, as the manual says. That also covers a named address that lies inside a
more specific target.

## Test

`tests/inputs/test_whole.py`: `test_a_named_address_is_not_varied_into_anothers_space`.

## Cost

Such a prefix is probed at one address, so balancers that hash only the destination are not found
toward it. Not measured.
