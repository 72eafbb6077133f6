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

A block's searches stop at a router with over 128 next hops in one tree, and at those next hops. The
rest is still searched. That alone did not end the tester's round, and nor did a count of leads,
since hundreds began before any was counted. So few leads after one router go at once, and none is
followed once they have brought 128 new interfaces. For whatever else may run away, the shard
refuses more than 50,000 probes toward one prefix, plus 1,000 for each vantage.

## Test

`tests/planner/test_bounds.py`: `test_a_router_whose_address_follows_the_destination`. The tester's
network now takes 105 to 186 s of virtual time, on four seeds.

At f1495a2 it took 352 s and 34,000 probes, and on a busy machine's real processes about 7 minutes. The cap held for each of the three unmerged
addresses of the router before, and a link takes 23 probes to prove. Counting next hops before their proofs gained a tenth, and was dropped.

Now the cap also stops routers that share a next hop with the capped one, and flows that are still under way are not followed.
On two seeds in virtual time, probes fell from 29,800 and 26,900 to 15,400 and 15,200. On real processes and busy cores, one round each took
385 s and 30,100 probes before, and 303 s and 21,400 after. The two changes were not measured apart. Neither acts before a router reaches the cap.

## Cost

A real router with more than 128 next hops toward one prefix shows only about that many.
