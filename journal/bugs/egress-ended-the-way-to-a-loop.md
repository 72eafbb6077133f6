# An egress ended the way to a loop

## How it showed
Up to 0.3% of a `small` map's paths ended in mid-way, all toward looping prefixes.

## Cause
A walk toward a loop ends at the two ends of one link, which it takes for the way back. Any router that answers from its egress shows those too.

## Fix
Unless the first is a known last hop, the walk asks one hop more. A new router there shows that the path goes on.
Going by how many trees pass the router needed no probe, but failed for a round's first trees.

## Test
`test_a_path_to_a_loop_does_not_end_at_an_egress_on_the_way` in `tests/planner/test_true_paths.py`.
