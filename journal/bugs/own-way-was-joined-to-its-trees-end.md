# A path reached its last hop, went on, and reached it again

## Who found it
An independent test of maps, on real processes: 1 of 480 and 1 of 720 paths.

## Cause
The prefix was in the wrong tree for one vantage, whose own replies began just past that tree's end. The reader appended them, and kept the hops that they refute.

## Fix
If a pair met strangers past its path's end and then a router of that path, its way is not its tree's. The hops between its last earlier reply and the strangers are now `unknown`.
Replies from behind a per-packet balancer refute nothing.

## Test
`test_a_pairs_own_longer_way_is_not_joined_to_the_end_of_its_trees` in `tests/maps/test_false_branches.py`.

## Cost
Such a pair also loses the first hops, which may have been right.
