# Paths lacked the second hop of an address that other prefixes end at

## Who found it

The full test suite.

## How it showed

Some prefixes ended at the first of a router's two hops, and others at the second. 73% of paths were right, on 6 of 7 seeds.

## Cause

Walks stop at the census's last hop, and only one in a shard asked past each address. If its prefix truly ended there, no other tree looked.

## Fix

Each tree looks past its own last hop (`planner/twofold.py`). All paths are right on 20 of 20 seeds.

## Test

`tests/planner/test_twofold.py`: `test_some_prefixes_end_at_the_first_of_the_two`, which was an expected failure.

## Cost

One probe and one wait for each tree, where it was one for each last hop.
