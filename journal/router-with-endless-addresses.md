# A router whose address followed the destination kept the round from ending

## Who found it

An independent tester of the wire, a model.

## How it showed

Every new flow showed a new interface. After 900 s, a round of 16 targets had sent 209,000 probes
and was not slowing down.

## Cause

Each new address was a node with a search of its own, which found further ones. It was also a lead,
whose 12 flows found 12 more. Only each node's flows were bounded.

## Fix

A search stops at a router with over 128 next hops in its tree, and at those next hops. The rest of
the tree is still searched. That alone did not end the tester's round: leads too now bring at most
128 new interfaces after one router. For whatever else may run away, the shard refuses more than
50,000 probes toward one prefix, plus 1,000 for each vantage.

## Test

`tests/planner/test_bounds.py`: `test_a_router_whose_address_follows_the_destination`.

## Cost

A real router with more than 128 next hops toward one prefix shows only about that many in each
tree.
