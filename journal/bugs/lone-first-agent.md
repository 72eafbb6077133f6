# Agents that started 15 s apart gave false last hops

## Who found it

An independent tester of the core, a model.

## How it showed

One agent started before the other three. A provider on its way dropped probes toward half of the origins. Those 12 targets were
`traced` at the provider's router, in a map that was not `partial` and had the others' paths past it.

## Cause

With no second vantage alive, the census accepts a lone view. Late vantages got their paths, but no end was asked again.

## Fix

A shard puts on record that an end got no second opinion. If two vantages hear by the time it is done, it begins again, as
after a large route change. Waiting for a second agent was the other way. It would only have moved the fault past the wait, and held up a fleet with one agent.
A successor that takes over in the second pass drops the ends of the blocks that are not yet redone.

The first form of the fix counted connected agents. A second tester, a model, broke it with three that were connected and heard nothing.

## Test

`test_ends_that_a_lone_vantage_saw_are_found_again_once_others_join` in `tests/shard/test_absences.py`.

## Cost

Such a round takes up to twice as long. Others cost nothing.
