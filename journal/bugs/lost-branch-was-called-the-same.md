# A pair that lost an unmapped branch was called the same

## Who found it
`bench.changes`.

## Cause
No map has all of a pair's branches. If the lost one is among those that it lacks, the pair's known ways are as they were.
[Earlier rules](../maps/diff-by-branches.md#a-lost-branch-that-the-old-map-never-knew) doubted either too few pairs or 14% of the unchanged ones.

## Fix
Two more kinds of pair are `unconfirmed`:

- It takes a bundle that has lost a link.
- It passes a router at which some tree was balanced over its link and an absent one, and its own trees had fewer than six flows there.

Eleven failed links, on four networks of 400 prefixes and on `small` 9601 and 9605:

| | changed pairs called the same, of about 35,000 | further unchanged pairs in doubt, of about 92,000 |
|---|--:|--:|
| before | 17 | |
| the second rule | 13 | 0 |
| both | 11 | 12 |

Without its count of flows, the second rule doubted 530 more on 9601, and caught none more on the ten links that it was tried on.

All 11 were at one link of 9605. In the two that were read it lay one router into a branch that the pair's map lacks. So the second rule now also takes a fork one router before the absent link.
Six failed links, on three networks of 400 prefixes (9711 to 9713, with 3% per-packet balancers and 8% silent routers), all with the rule for [per-packet links](diff-missed-per-packet-links.md):

| routers back to the fork | changed pairs called the same, of 4,701 | unchanged pairs marked or in doubt, of 24,099 |
|---|--:|--:|
| 0 | 10 | 1,468 |
| 1 | 0 | 1,468 |
| 2 | 0 | at least 1,944 |
| any | 0 | at least 5,911 |

## What is left
A link that lies further into such a branch. Most forks of a core are two routers before some absent link, and few pairs have six flows at them.

## Test
`test_a_pair_that_lost_a_branch_which_only_its_neighbour_showed_is_not_the_same`, `test_a_pair_on_a_bundle_that_lost_a_link_is_not_the_same` and `test_a_pair_that_lost_a_link_inside_an_unknown_branch_is_not_the_same` in `tests/maps/test_changed_pairs.py`.
`test_nor_is_one_that_lost_a_link_two_routers_into_such_a_branch` is expected to fail.

## Cost
`diff` and `history` read a map's steps once more, if a link is absent.
