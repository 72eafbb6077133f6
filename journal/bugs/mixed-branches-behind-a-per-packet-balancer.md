# Paths behind a per-packet balancer mixed its branches

## Who found it

The panel of generated networks.

## How it showed

`hopfleet panel --profile plain --seed 91004 --rounds 2 -- --shards 2` had 94.3 and 92.9% of paths right, against a gate of 95%.
Most of its vantages cross one per-packet balancer in the core, whose branches differ in length.

## Cause

No link can be proved there, so a spine joins replies of different packets.

- A doubted step led back, and the path ended in a circle. Or it skipped a router.
- A shorter flow's end was taken for the tree's.
- Routers that follow a tail's graft on the base were met early, by a shorter branch, and listed for the tail.
- A vantage had too few replies at those hops for one whole flow to be among them.
- A hop that the pair had measured listed only the pair's own replies, so two such hops could be on different branches.

## Fix

Doubted steps and ends give way to proved steps that the tree's flows took (`maps/branching/mending.py`). The base's routers after the graft are left out.
Each vantage sends 10 flows to each doubted hop, where its block affords that (`planner/unsteady.py`). A measured hop there lists the tree's replies too.

On new draws of flows the two rounds had 96.6 and 94.8% before the last of these changes, which adds 0.1 points to the second. A later draw, with all of them, had 96.2 and 93.0%. So such a map can still miss the gate.

Tried and dropped:

- One flow that enters as the spine does, repeated at each hop, in place of 10 flows: 95.9% for 96.6%.
- Doubted links as ways into a router's faces: no gain.
- Writing the tree only after the samples: 902 s for 664.

## Test

`tests/maps/test_mended_paths.py`, and `test_each_vantage_has_a_whole_flow_past_a_per_packet_balancer` in `tests/planner/test_true_paths.py`.

## Cost

That network's first round takes 664 s of virtual time for 532, and the second 558 for 585. The later draw took 717 and 904 s. Fewer hops behind such a balancer are `measured`.

## Later

On two draws of that network, by 10,000 pairs. No probes were added.

| change | first draw | second draw |
|---|--:|--:|
| before | 95.0% | |
| [placed silences](../paths/placing-silences.md); steps from before a loop | 96.0 | |
| a looping prefix lends its wavering replies; addresses that take turns are listed at any depth | 97.4 | |
| a wavering reply past the end leaves no `unknown` tail | 98.0 | 95.4 |
| a tail has its base's replies from nearer than any router that they share | | 96.1 |
| a doubted link is a way into a router's face | | 96.7 |
| an unproved step that leads back to one budget identity is cut | | 98.0 |

Seed 304 had 94.9%: a silent router lay where the branches merge, so its gap was never proved, and all hops before it were dropped. A gap whose silence was repeated now holds although its ends waver: 98.8%.

**Failed:** moving the rest of a path to the nearest hop at which the vantage heard a later router. That distance is true, but ten flows a hop rarely hold all of the shortest way: 90.9% for 96.0.

**Still open:** where every path crosses branches of two lengths, a tree can take a doubted step that leads backward, and its paths end in `unknown`. `tests/maps/test_per_packet.py` draws it.
With 20 times the usual share of such balancers, three small maps had 98.9, 97.0 and 88.2%. The errors that I read in the last two were links that their balancer does not use toward those targets.
