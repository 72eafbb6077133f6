# A loop at a vantage's first hop was called unstable

Seed 308 of `bench.simulated_faults` gave up 3fff:0:2600::/48. Its last hop sends packets back the way they came, and is also the first hop of two vantages.
Their packets have no router to go back to, so the prefix is truly dark for them, and loops for the others. The planner had the right last hop, and a true ending for the vantage that it named.

Since d36ff50a the builder refutes a dark end if any vantage's flow has gone round its last hop for longer than an outage, because loss can silence a loop.
That took it for granted that a router which turns one vantage's packets back turns everyone's back.

Now other vantages' turns do not count against an end at hop 1. The vantage's own still do. No probe changes.

Not chosen: having the planner prefer a loop to a dark end at the same address. That says more, but fails whenever the vantages that loop are away during the inquiry and are heard later.
The cost of the fix: a loop at a first hop, all of whose later replies to that vantage are lost, is called dark, with the right last hop.

Test: `test_unless_the_end_is_a_first_hop_with_no_router_to_turn_back_to`.
