# An agent that returned got no paths from finished shards

## Who found it

An independent tester of the core under faults, a model.

## How it showed

An agent was down at the start, and back a minute before the end. Half of its paths were `unknown`.

## Cause

Each shard looked for agents that had returned only once, when its own blocks were done.

## Fix

A shard whose trees lack an absent vantage stays until all shards have traced their targets, and
serves each agent that returns.

## Test

`tests/shard/test_outages.py`:
`test_an_agent_that_returns_after_one_shard_has_finished_gets_all_its_paths`.

## Cost

Such a shard holds its memory for longer. Not measured.
