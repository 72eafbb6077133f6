# Links stood without their repeats

Found by a review of the causes of false claims.

## How it showed

On `rough`, 7 to 25% of the published links had no flow on which both ends had answered twice. A route change between two probes could so leave a false link.

## Cause

A link stood unless a rule objected. The builder took a planner's note, a proof by another way into the same router, or one sighting that other links implied.
A further egress of a router got one repeat at each end.

## Fix

`maps/sightings.py` has one test of a link's proof, on saved results alone. `maps/building/verifier.py` publishes nothing that fails it. Paths are still inferred along likely links.
Before a shard ends, `planner/steps/lacking_proofs.py` runs the same test on its results, and proves the pairs that no step has. It first asks both ends once, outside the map, since after a route change the repeats would look like a per-packet balancer's.
A router that holds the round up is spared the implied pairs, which are then `unconfirmed`.

The verifier also takes the place of three steps that withdrew last hops. An end now needs a reply to its named vantage at its named distance. On eight saved maps every end had that.
The steps that trim paths' ends remain, as they judge inference and not facts. A round whose results have no times keeps its planners' notes.

A first version counted lost replies against a proof. It refused links that were proved on a flow which an outage had struck before.
A second wanted all of an end's replies in one run. An independent test showed that a later flap then voided a whole proof, so the longest run counts.
Pairs at a router with a new address for each flow are left out, since they have no end.

## Test

`tests/maps/test_verifier.py`, the last four tests of `tests/maps/test_links.py`, and `test_each_way_through_a_hub_that_a_flow_met_has_its_own_repeats` in `tests/planner/test_links.py`.

## Cost

On `small` `operators` 114 in virtual time, the closing proofs were 27,000 of 417,000 probes. It was not measured at full size.
