# Agents that started 15 s apart gave false last hops

## Who found it

An independent tester of the core, a model.

## How it showed

One agent started before the other three. A provider on its way dropped probes toward half of the origins. Those 12 targets were
`traced` at the provider's router, in a map that was not `partial` and had the others' paths past it.

## Cause

With no second vantage alive, the census accepts a lone view. Late vantages got their paths, but no end was asked again.

## Fix

A shard puts on record that it found ends with one vantage there. If another has joined by the time it is done, it begins again, as
after a large route change. Waiting for a second agent was the other way. It would only have moved the fault past the wait, and held up a fleet with one agent.
A successor that takes over in the second pass keeps those first ends that it finds saved.

## Test

`test_ends_that_a_lone_vantage_saw_are_found_again_once_others_join` in `tests/shard/test_absences.py`.

## Cost

Such a round takes up to twice as long. Others cost nothing.
