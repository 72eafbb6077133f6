# `crossing` gave paths a way round a router that has none

## Who found it

An independent tester of the clients, a model.

## How it showed

X balanced over ways of unequal length, per packet or through a unique-local address. All flows then passed K and the last hop.
Only 0 to 8 of 18 pairs were said to have no other branch.

## Cause

Any other address at the subject's hop was taken for a way round, though it may be the router before or after it, met by a longer
or shorter way. So was a branch whose further course is not known, and an unconfirmed alias of the subject.

## Fix

A way round needs evidence. Either the pair's graph has a whole way that avoids the subject, or the map's links among the
pair's addresses show one that parts before the subject, does not lead to it, and is back after it or ends at another last hop.
A spine's unproved step across the subject is no way round, nor is an address of the subject's node.

Of 130 routers in each of three maps of 400 prefixes, given with all their addresses:

| `sole` pairs | before | after |
|---|--:|--:|
| of the true ones, found | 86.2%, 93.1%, 80.6% | 98.6%, 99.8%, 99.9% |
| of those found, true | 90.3%, 96.0%, 99.5% | 86.3%, 92.9%, 97.9% |

At first, links that other pairs use backward put a true branch after the subject, and the second map had 91.0% in the last row.
Such links are left out now. A pair that had not met every router of a long per-packet branch also got a false detour, by a
false link. So all that per-packet links join to the subject is before or after it, met or not. In the first map, two routers still have a false way round for two pairs each.

## Test

`tests/maps/test_ways_round.py`.

## Cost

More pairs are said to have no other known branch though they have one, as the table shows. An exact count took from 14% less
to 55% more time in single runs on a busy machine.
