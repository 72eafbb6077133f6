# Paths listed branches that only other trees have

## Who found it

A developer of the map builder, a model, by setting each wrong path of 48 `small` rounds against the truth.

## How it showed

Most rounds had 98 to 99.5% of their paths right, but errors came in lumps. `plain` 91004 had 83.1%, `plain` 92002 had 94.3% and
`crowded` 77105 had 95.1%, against a gate of 95%.

## Cause

Each lump was one inference that served many paths. In points of paths, on the round where it was largest:

| inference | why it was false | points |
|---|---|--:|
| all addresses that ever took turns behind a per-packet balancer are listed at its merge | they belong to different destinations | 6.9 |
| a tail has only its base's spine behind such a balancer | that spine mixes branches | 3.6 |
| a bundle is listed whole where the path has no other arc | the balancer was crowded, and the map lacked the other side | 2.0 |
| the other side of a diamond | hot-potato routing, or an egress address, differs by destination | 1.7 |
| parallel links | they left two routers that had become one node | 1.8 |
| a branch goes on as other trees do | the path's own base had measured another way | 1.5 |
| a tree ends where a walk met silence | that packet had taken a shorter per-packet branch | 0.5 |

## Fix

A tree's own flows now veto a diamond's side or a parallel link that they would have taken, but for a chance of 1 in 7
(`maps/branching/vetoes.py`). The other rows each have their own evidence: see [the map format](../../docs/reference/map-format.md#paths).

Tried, on the same saved rounds:

| option | result |
|---|---|
| no diamonds at all | 0.1 points of paths, for 9 of branch recall |
| a veto at 1 nat, not 2 | the same paths, and 0.3 less recall |
| no diamond's side across a silence | +0.03 points of paths on 18 later rounds, for 0.6 of recall |
| no guessed way on from a branch to its own sibling | +0.1 on those, and 2.2 on one, for 0.5 of recall. It would drop the commonest longer branch |
| at a router with over 16 links, only those heard toward the tree | cured all three crowded rounds, for 1.8 of recall. The rule taken cures two and costs none |

A router whose address follows the destination makes a diamond of hundreds of sides. Reading paths through it took gigabytes, with the square of that width, and the first
version of the veto took its cube: over 50 GB. Such diamonds no longer serve other trees, and the veto is worked out once for each tree and arc.

Still open: behind a per-packet hub whose branches differ in length, a vantage that sent few probes there lacks a whole flow.

## Test

`tests/maps/test_false_branches.py`.

## Cost

No probes. About 0.8 points of branch recall, and three small tables in the index. Maps without them read as before.
