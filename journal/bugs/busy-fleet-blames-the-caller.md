# The 65th live trace at once was called a bad request

## Who found it

An independent tester of the clients, a model.

## How it showed

It got 400, so the client raised `InputError` and tried no other time or replica.

## Cause

The shard refused it like a blocked target.

## Fix

The shard says that it is unavailable. The API then tries again for 15 s, as for a shard that restarts, and answers 503 after that.

## Test

`tests/coordinator/test_trace_limit.py`.

## Cost

Such a refusal comes after 15 s instead of at once.
