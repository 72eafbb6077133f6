# A last hop behind heavy loss passed for a silent router

## Who found it
A developer, a model, in a run of an independent test's network with [lossy links](links-behind-heavy-loss.md).

## How it showed
The router before a last hop was published as `agreed`, toward a target that answers. On a drawing where 32% of the probes past that router draw a reply, 8 of 900 ends were wrong.

## Cause
The probes that make a silence follow the whole fleet's loss, and not that of one way.

## Fix
If a hop before the target is silent, and the target has left probes unanswered too, that hop is asked 16 times. None of the 900 is then wrong. The first network was not run again.

## Test
`test_a_last_hop_behind_heavy_loss_is_heard_before_a_target_that_answers` in `tests/planner/test_odd_ends.py`.

## Cost
Up to 16 probes, a second or so apart, for a target behind a silent router that loses or limits its replies.
