# A half-listed router was its own way round

## Who found it
An independent test of the fixes to answers, on real processes.

## How it showed
The only router on the way answered from two egresses, and the inventory had one. Its drain stranded none of 24 paths, and called 16 ways round `seen`. 0.4.0 did the same.
The drain of the link into such a router stranded none either, listed or not, in about half the rounds.

## Cause
A listed router was taken to have no unlisted address. And a link's far address was taken to name one wire, which an egress does not.

## Fix
The inventory tells two addresses apart only if it has both. An unlisted egress beside a listed one is drained with it.
A link that is named by an egress is also judged with that router's other addresses, unless several egresses before it tell the links apart. On the same map, each of those drains now strands all 24 paths.

## Test
`test_a_sole_router_with_two_ways_out_has_no_way_round` and `test_an_unlisted_address_may_be_a_listed_routers` in `tests/maps/test_ways_round.py`.
`test_a_way_round_is_seen_only_by_the_pairs_own_flows` listed one side of its diamond, which is no longer evidence. It now lists both.

## Cost
On `small` 9601, 9 of 555 `seen` ways round became `inferred`, and no verdict on stranding changed.
