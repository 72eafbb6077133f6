# One shared address made two routers one node

## Who found it

The audit, on a fresh seed: `small` `narrow` 93004.

## How it showed

77% of paths were right. Paths through either of two transit routers listed the other's next hops too.

## Cause

Both led to one address of a third router. The budget had pooled them, and no alias probe told them apart, so the builder took that address for the end of one link.

## Fix

An address joins nothing if it is the only tie between two sets of three addresses or more, each of which holds together by several addresses of its own (`maps/branching/nodes.py`).
That round, rebuilt, had 98.3%. With sets of two, another round lost 0.2 points.

## Test

`test_two_routers_stay_apart_that_share_only_an_address_on_a_lan` in `tests/maps/test_false_branches.py`.

## Cost

Eighteen other saved rounds kept their share of right paths, and lost at most 0.2 points of branch recall.
