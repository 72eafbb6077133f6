# Last hops without an identity shared one tail

## Who found it

An independent tester of the clients, a model.

## How it showed

Where sites answered from unique-local or IPv4-mapped addresses, 72 of 108 paths ended at another site.

## Cause

Tails were keyed by the last hop's identity, and all of these had none.

## Fix

They are keyed by the way there from the last router that has one, which the census's flow is asked for.

## Test

`tests/planner/test_path_ends.py::test_last_hops_without_an_identity_each_get_their_own_way`. The tester's
network now has 0 of 108.

## Cost

Mostly one probe for each such prefix, and a tail for each site. Not measured.
