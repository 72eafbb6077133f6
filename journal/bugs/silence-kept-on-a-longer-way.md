# A silence stood though the pair's own way was longer than any listed

Found by the audit, once it judged every pair of a small map.

## How it showed

The warm map of `plain` 600405 had five false silent hops, behind branches that differ by three hops.

## Cause

Those pairs had met their last hop further away than any listed flow. Their paths ended in `unknown`, but their tree's results still vouched for a silence before that.
The planner had seen such distances too, and only took them for usual.

## Fix

Such a path keeps only the silences that its own results place. And when a tree's leader meets one of its routers at a new distance, that flow is traced back to the tree, so the map learns the branch.
With [a head for silent gateways](no-path-behind-a-silent-gateway.md), `plain` 7701 went from 99.1 to 99.6% of paths right.

## Test

`test_a_silence_is_unknown_where_the_pairs_own_way_is_longer_than_any_listed`, in `tests/maps/test_shifted_silences.py`.

## Cost

1% more probes in that round.
