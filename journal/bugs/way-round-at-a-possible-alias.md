# A way round was `seen` at an address that may be the drained router's

## Who found it
`bench.drains`, on new networks.

## How it showed
15 of 1,819 `seen` ways round did not exist on `small` 9404. After other changes that seed had none, but `small` 723 had 5, behind a per-packet balancer.

## Cause
An address counted as another router unless something tied it to the drained one.

## Fix
`seen` now needs a sign that the routers differ: one is listed, their fragment ids are of different kinds, or each has its own link to the next router. Replies from behind a per-packet balancer do not count.
Two addresses between the very same neighbours, whose next address others lead to as well, are drained together.

On ten new networks, 9501 to 9510 of five profiles, none of 14,417 `seen` ways round was false, and 23 of about 397,000 `inferred` ones were.
Of 787,000 stranded pairs, 3,040 were in no count, and 9,951 others were falsely called stranded.

## Tried and failed
As a stress, one map was read without the budget's identities. It had 168 false of 7,970 `seen`.

| an address is another router's if | false | seen |
|---|--:|--:|
| **the inventory or fragment ids say so** | 23 | 4,668 |
| or either has confirmed aliases | 32 | 6,483 |
| or their next hops differ, too | 32 | 7,321 |
| the first, also at a link's far hop | 7 | 1,954 |

Draining all twins together stranded the pairs of every plain diamond.

## Test
`test_parallel_ways_out_into_a_loopback_are_no_way_round` and `test_a_way_round_is_seen_only_at_what_is_known_to_be_another_router` in `tests/maps/test_ways_round.py`.

## Cost
On that map, two in five of the `seen` became `inferred`. The sign by links came after that table, and added 17% on the ten networks.
