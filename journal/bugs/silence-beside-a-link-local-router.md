# A silent router beside a link-local one made whole paths unknown

## Who found it

A developer of the paths, a model.

## How it showed

`small` with seed 41, `prefixes=400 agents=5 odd_replies=0.01 odd_sources=0.01 mpls=0.3` had 70% of paths right, and 24% with `unknown` hops.

## Cause

The builder keeps a step across a silence only if repeats bear it out, and loses all the hops behind one that it drops. The planner repeated
only the silences between two routers with an identity.

## Fix

The walk that first meets such a silence asks it 10 more times, and then its neighbours. The builder drops the step if any router was seen
between those two. With tight and lossy routers in the silence's place, 12 drawn rounds had no false silent hop.

That map now has 91% of paths right, with a second fix: a balancer's silent next hop hides how many links lead to it, so a bundle of over 4
beside it may be cut short. Only the links that the tree's flows took are listed there, which gave 2 of those points.

A silence whose two ends answer from one address stayed `unknown` for longer, since the builder formed no pair of an address with itself. It now does across a gap, if the address names no router.

## Test

`tests/planner/test_true_paths.py`, and the wide bundle in `tests/maps/test_mended_paths.py`.

## Cost

About 12 probes and 10 s for each such silence.
