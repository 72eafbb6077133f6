# The drain of one wire of a bundle stranded all its paths

## Who found it
An independent test of the fixes to drains, on real processes.

## How it showed
Two wires lead into an unlisted router, and the next one answers from its loopback. Draining one wire stranded 18 of 18 paths, and truly none.

## Cause
One wire into a router with two egresses gives the same replies, and [a fix](way-round-at-a-half-listed-router.md) took that reading.

## Fix
The way round is `inferred` there: neither ruled out nor `seen`. Only an address that is known to be an egress widens a link.

## What is left
The same test drained the listed side of a diamond whose sides answer from their egresses, with the other side unlisted. That strands all its paths, and names the other address.
It gives the same replies as a half-listed router on the only way, where a way round would be the worse mistake.

## Test
`test_one_of_two_links_before_a_shared_loopback_strands_nothing` in `tests/maps/test_ways_round.py`.
`test_parallel_ways_out_into_a_loopback_are_no_way_round` now allows `inferred` at that one link, which it did not judge before the benchmark's truth became stricter. Its strict form is expected to fail, and so is `test_the_listed_side_of_a_diamond_of_egresses_strands_nothing`.

## Cost
Where there is only one wire, that `inferred` way round is false: 90 pairs on that drawing, read without the budget's identities. On four `small` networks no more were, and 624 fewer were falsely stranded.
