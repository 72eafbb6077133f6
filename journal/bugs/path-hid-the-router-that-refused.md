# A vantage without a route did not end at the router that said so

Found by a model from public reports of carriers that do not peer.

## Cause
Paths come from trees, whose steps belong to routers and not to vantages. A walk that ended in its first two hops was taken for a filter's, and dropped. Further on, the
path joined the tree and went past the refuser, or was cut off as an outage's. The AS path always closed with the origin, and the basis was the prefix's.

## Fix
Once a refusal has outlasted an outage, that vantage tries eight prefixes of the origin, and all if those differ (`planner/census/cutoffs.py`). The builder gives each such pair a path
of its own, which ends at the refuser. Its ending is the refusal, its AS path lacks the origin, and it has no basis. Nothing is missing, so the map is not partial. `status` names the vantage.

The budget had the same fault: a refusal put that router into every vantage's probes toward the prefix. With a provider that allows one error a second, the round took 812 and 842 s
in virtual time, and over 1,500 s with the further probes. A refusal in the first two hops now counts for its own vantage only: 484 and 506 s, against 344 s with all routes.

## What failed
Letting walks end at a near refuser mended the plain case alone. Tails had no graft, three origins made it an outage, targets became `disputed`, and a refuser that
other vantages pass cannot be a tree's end at all.

## Test
`test_a_vantages_path_ends_at_the_router_that_refuses_it`, and the next.

## Cost
A route that was gone for 30 s in every 90 was refused at both looks, and six paths were cut short. So a near refusal gets three more looks in its first 40 s.

Twelve replies for each vantage and origin that it lacks, and a few rows of the index for each pair.
