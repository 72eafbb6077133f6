# A link that had returned in a round passed for one origin's own

The test against random changes found it (wide seed 5001).

## How it showed
A member of an exchange returned in mid-round. Its next two failures gave `rerouted` for one of its two origins, and a later return a `link_down` for the way round.

## Cause
The map had the link only toward the origin that was traced after the return. The loss of a link toward one origin is taken for that origin's move.

## Fix
The flows of the link's last failure count among those that cross it, and each new failure keeps one for every origin. Without that, the same seed missed the next failure.

## Test
`test_a_link_that_its_map_has_toward_one_origin_only_is_named_again` in `tests/monitor/test_overlaps.py`.

## Cost
Up to three more traces when such a link is lost.
