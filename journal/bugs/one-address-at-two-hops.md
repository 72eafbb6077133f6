# A router that counts as two hops cut paths off

## Who found it

An independent tester of the clients, a model.

## How it showed

Two VRFs of one router answer from one loopback. On five drawn shapes no path through it was right: they ended there with
`unknown`, lacked a hop, or stopped short.

## Cause

The planner took an address that answers two hops for a forwarded expired packet, and its graph has one place
for each address.

## Fix

A walk that meets an address twice asks both hops 12 more times, and a hop further on where a loop would bring it round again.
If it is steady and no loop, the address loses its identity for the planner (`planner/twofold.py`), and is written as a stand-in,
as a link-local one is. Walks stop at the census's last hop, so one also asks past each.

Other shards and a successor follow the stand-ins. The builder leaves the address's links out of the branches, or the true link
to its successor would let a path skip a hop. The links are still proved and published.

Paths list no branches that begin or end at such an address.

## Test

`tests/planner/test_twofold.py`.

## Cost

One probe and one wait for each last hop.
