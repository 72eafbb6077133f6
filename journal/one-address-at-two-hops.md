# A router that counts as two hops cuts paths off

## Who found it

An independent tester of the clients, a model.

## How it showed

Two VRFs of one router answer from one loopback. No path through it is right: most end there with `unknown`.

## Cause

The planner takes an address that answers two hops for a forwarded expired packet, and its graph has one place
for each address.

## Fix

None, and none was built. Naming the second hop by a stand-in would not do: the true link from the address to
its successor lets the builder drop that hop. The address would have to lose its identity in mid-round, in the
planner and the builder alike.

## Test

`tests/planner/test_path_ends.py::test_a_router_that_counts_as_two_hops_stands_twice`, expected to fail.

## Cost

None.
