# Pairs that lost a link behind a per-packet balancer were called the same

## Who found it
`bench.changes`, with 3% of routers balancing per packet.

## How it showed
At two failed links of one network, 395 of 756 and 227 of 722 changed pairs were the same for `diff --pairs`.

## Cause
Only proved links could be absent, and behind such a balancer none is proved. A pair's ways there are one spine, which had not changed.

## Fix
An interface that such a doubtful link leads to counts as possibly lost, if it answered eight times in one round and never in the other. Pairs that pass a router before it are `unconfirmed`.
No changed pair at those two links is then the same.

## Test
`test_a_pair_behind_a_per_packet_balancer_that_lost_a_link_is_not_the_same` in `tests/maps/test_changed_pairs.py`.

## Cost
At those two links, 569 and 679 of about 4,000 unchanged pairs are marked or in doubt, from 56 and 75. At four links of two other such networks it added none.
