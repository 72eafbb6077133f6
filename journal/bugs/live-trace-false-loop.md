# A live trace took three routers with one address for a loop

## Who found it

An independent tester of the clients, a model.

## How it showed

The trace stopped at the third, though the target answers.

## Cause

Any step that came twice was a loop, also one from an address to itself.

## Fix

A step that comes twice is a loop only if a probe with one of the three highest hop limits expires too.

The first fix only asked more repeats of a step from an address to itself. A second tester, a model, then found the same false loop behind a
per-packet balancer with unequal branches, in 3 of 8 traces.

## Test

`test_three_routers_that_answer_from_one_global_address_are_no_loop` in `tests/shard/test_live_paths.py`.

## Cost

Three more probes for a trace that seems to loop.
