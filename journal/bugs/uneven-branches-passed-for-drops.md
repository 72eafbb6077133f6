# Uneven per-packet branches passed for a router's drops

On a clean network of 400,000 prefixes, the map said that 20 routers drop replies. In another round nine last hops of several origins were put in a false pool of 23 replies a second,
and one router gave 5 replies in a minute while 5,000 probes waited for it.

## Cause
A silence was a sure miss once the same flow and hop limit had been answered. But behind a per-packet balancer, the shorter branch takes that probe past the last hop, or to a silent router of a loop.

## Fix
Once one flow of a vantage toward an origin has taken two paths, no miss on that way is sure beyond the nearest hop at which the router has answered. The builder leaves such silences out. A tight router still misses at its nearest hop.

The first fix dropped those misses on every way, whether it wavered or not. An independent tester, a model, showed that a hub of 10 replies a second behind uneven per-flow branches then dropped 28 to 58% of its replies, and often got no limit.
It now drops 2 to 14%, against 2 to 3% before the slow start was raised. The price is the misses until a way is seen to waver: 42 in the test, against under 10 with the first fix and 387 with none.

## Options
Of 5,336 false misses in that round, these were left, and so many addresses kept 50 or more:

| rule | misses | addresses |
|---|--:|--:|
| none | 5,336 | 38 |
| some router answered the same pair on both sides of the hop | 2,932 | 19 |
| the router answered nearer, toward that origin | 691 | 3 |
| any router of the flow did | 632 | 3 |

Ignoring every way on which a flow had wavered would hide a tight last hop behind even branches. Pooling all origins would hide a hub's drops, since one vantage meets it at many distances.

## Left
A router on the longer branch itself has only one distance. If that branch is two hops longer and the path ends right after it, the router is still charged.

## Test
`test_a_shorter_per_packet_branch_is_no_drop` and `test_drops_on_a_longer_per_flow_branch_still_count` in `tests/maps/test_loads.py`.
