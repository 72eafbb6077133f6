# A live trace took three routers with one address for a loop

## Who found it

An independent tester of the clients, a model.

## How it showed

The trace stopped at the third, though the target answers.

## Cause

Any step that came twice was a loop, also one from an address to itself.

## Fix

Such a step must come as often as a silence must last to end a path.

## Test

`test_three_routers_that_answer_from_one_global_address_are_no_loop` in `tests/shard/test_live_paths.py`.

## Cost

A trace into a router that loops packets to itself shows it about ten times, not three.
