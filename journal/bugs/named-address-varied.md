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

The 65,536 addresses around the named one are checked. That also covers a named address that lies
inside a more specific target.

At first the whole prefix was. An independent test of the maps then found 5 of 12 branches behind a
balancer that hashes the destination, since one far /64 of each prefix was blocked.

## Test

`tests/inputs/test_whole.py`: `test_a_named_address_is_not_varied_into_anothers_space`.
`tests/inputs/test_targets.py`: `test_only_what_meets_its_own_block_fixes_a_named_address`.

## Cost

Such a prefix is probed at one address, so balancers that hash only the destination are not found
toward it. Not measured.
