# After a shard restarted, live traces blamed healthy agents

## Who found it

An independent tester of the fleet under load, a model. It came with the fix that waits while most agents are
away.

## How it showed

After a reload that blocked a target, 38 of 69 traces were refused with "the agent is down" while every agent
was up, 200 ms away.

## Cause

A new shard that no agent has found yet counts as an outage, in which a live probe got no grace.

## Fix

In a shard's first 10 s a live probe waits like any other. The tester's script was not run again.

## Test

`tests/shard/test_live_after_takeover.py`.

## Cost

If most agents really are down in those seconds, such a trace runs out of time in place of naming its agent.
