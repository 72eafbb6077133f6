# A filter, a dead branch or shared edge routers made all last hops one router

## Who found it

An independent tester of the clients, a model.

## How it showed

With one vantage of four behind a filter, all 144 paths of the others listed every site of their origin. So did
paths past a dead branch, to prefixes on overlapping pairs of edge routers, and to silent firewalls on two
providers.

## Cause

The planner and the builder both joined any two ends of one tree, for the whole round and transitively.

## Fix

The planner joins two ends only if they follow the same router. The builder joins no last hops but confirmed
aliases, so a path lists those that its own tree met. The budget still ties a tree's ends, but each end only for
one block.

## Test

`tests/planner/test_path_ends.py`: the filter, and the shared prefixes. The tester's four networks now have no
wrong path. On drawn overlapping pairs, 1 seed of 24 still listed a neighbour's edge router for two prefixes.

## Cost

Rebuilt from the same results, four `small` maps lost at most 0.1 points of branch recall, and no paths.
