# A live trace took routers that forward expired packets for a loop

## Who found it

An independent tester of the fixes, a model.

## How it showed

With two such routers in a row the next one answers three hops. The trace ended there, with status 0.

## Cause

The test for a loop saw one step twice, and ignored that two of the replies quoted a hop limit of 0.

## Fix

Such replies take no part in that test.

## Test

`tests/shard/test_live_paths.py::test_routers_that_forward_expired_packets_are_no_loop`.

## Cost

None.
