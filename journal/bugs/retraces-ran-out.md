# A class whose retraces had run out was published as settled

## Who found it
A review of the known issues.

## How it showed
By reading. A check that found a route moved after its sixth retrace was ignored, so paths that were known to mix two states stood in a map that was not `partial`.
Two tiny rounds at 100 times `churn` needed at most 3 retraces, so this is not what mixes paths there.

## Cause
The bound that ends a round also kept the finding from being saved. The builder withdrew outdated trees only in a cancelled round.

## Fix
The finding is saved, and the builder withdraws every tree that is still outdated. Its prefixes keep their last hops. If only some vantages have moved, only they lose their paths:
otherwise one flapping uplink would empty the map. The map names the vantages with `lost_paths`.

## Test
`test_a_class_that_moves_after_its_last_trace_has_no_paths` and `test_or_though_every_check_finds_a_change` in `tests/planner/test_rerouting.py`. The latter had expected the paths of the vantage that keeps moving.

## Cost
Those paths are `unknown`.
