# A path went past its turn-off and came back

## Who found it

An independent tester of the clients, a model.

## How it showed

`r7 r6 r5 r6 edge` was published where the wires had `r7 r6 edge`, in 1 to 3 of 96 paths.

## Cause

A path entered its tail only at an interface that the tail held, and this one came to the router by another.

## Fix

The builder gives a tail's step to each confirmed alias that paths come in by. Cutting the turn out in the
reader failed: the base's steps brought it back as the longest branch. Without a confirmed alias the turn
remains.

## Test

`tests/maps/test_last_check.py::test_a_path_turns_off_where_it_first_meets_a_router_of_its_tail`. The tester's
network had none in five rounds.

## Cost

Not measured.

## Without a confirmed alias

`maps/branching/turning.py` gives a tail's step to a router that leads into the tail one hop before the step's own, if the two are one node or lead to the
same address. It repeats that until a detour is gone. A spine that passes one node twice is cut in the reader. Neither is done where the tree's flows were seen to go on.
That gained 0.03 points of paths on 48 `small` rounds, and 0.5 at most. `tests/planner/test_uneven_branches.py` and `tests/maps/test_false_branches.py` show it.

Cutting by the budget's identities failed: they join routers that follow one another, and 12 rounds fell from 97.8 to 91.7% of paths.
So a router whose two sides share no node and no next hop can still be passed twice, as when a tail's last hop lies on the way to its door.

## Both ends of one link

On four maps of 5,000 and 30,000 prefixes, 0.03 to 0.3% of paths passed a router twice, while 7 to 13% passed a budget identity twice. Those that I read were wrong forecasts or branches, and no tails past their turn-off.
Many had both ends of one link in a row. A flow meets those only at a router that answers from its egress, and then the map has that link. Without it, the reader now cuts the spine.
That took 21 of 25 such paths from one map's 20,000, and 1 of 29 from another's. Detours over three or more routers remain, as wrong inferences.
A last hop on the way to its own door was already measured by the planner, as `test_a_path_takes_its_turn_off_a_line` now shows.
