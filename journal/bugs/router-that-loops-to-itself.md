# A router that looped packets to itself crashed the shard

## Who found it

An independent tester of the wire, a model.

## How it showed

The planner raised the hop limit one by one to 256, where the shard died with an `OverflowError`. So
did each successor.

## Cause

A search followed a flow for as long as its router wanted more flows. A router that answers twice
makes no link, so it never had enough. Nothing checked a hop limit.

## Fix

A search follows a flow for 48 hops at most. And the shard refuses any probe with a hop limit above
64, whoever asks (`shard/bounds.py`).

## Test

`tests/planner/test_bounds.py`: `test_a_router_that_loops_packets_to_itself`.

## Cost

Not measured.
