# One agent that got its leases late held the round, and the monitor

## Who found it

An independent tester of the fleet under stress, a model.

## How it showed

With a queue of 0.6 s toward one of twelve agents, a round stood at 60%, and failed links got no event. The agent was `alive`, and `status` named no problem.

## Cause

Its notice was the fleet's, so it missed every slot, and each was booked again without end.

## Fix

It gets a lead of its own, or is set aside, and `status` names it. [Late agents](../fleet/late-agents.md) has the options and figures.

## Test

`tests/shard/test_late_agents.py`. The tester's round on real processes ended after 135 s, as a calm one does.

## Cost

One more number in each Ask, and a count for each result. An agent that is set aside until the end makes the map `partial`.
