# A loop behind per-packet branches got a false last hop

## How it showed
One looping prefix of `plain` 1102, with 60% looping, ended a router too early. With two per-packet balancers in a row, whose shortest way one packet in 16 takes, 6 loops of 320 did.

## Cause
- If the loop's first router went unheard at its nearest hop, both routers answered at the next. They were then put in either order, or one was taken for silent.
- Four ways toward each of two addresses could end alike by chance, which passed for proof that they are one router's. That verdict then served other vantages too.

## Fix
`planner/census/fickle_loops.py` tries both orders. A router is silent only if probes in the loop drew nothing. The hops toward each address are sampled 16 times, and again before a verdict:
whatever answers there cannot have that address. Such a verdict is not shared.

None of those 320 is now wrong or inconclusive, where 40 were inconclusive. If a router of the loop also answers from its loopback, 45 of 160 are inconclusive and none is wrong.

## Test
The last one of `tests/planner/test_loop_ends.py`.

## Cost
A quarter more probes for such a loop.
