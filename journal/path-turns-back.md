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
