# Probation barred an agent that had never failed

## Who found it

An independent tester of the planner's fixes, a model.

## How it showed

The coordinator's link dropped eight times for 4 s. One agent then got no work for the rest of the round, and the map lacked its paths.

## Cause

The fix for agents that keep dying counted a short life against each, even when all fell silent together.

## Fix

While most agents are away, every agent's count is cleared.

## Test

`tests/shard/test_crash_loops.py`, the last test, which failed before.

## Cost

An agent that keeps dying gets five more lives after each such outage.
