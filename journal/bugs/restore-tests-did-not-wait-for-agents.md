# Two tests of restores did not wait for their agents

## Who found it

A developer, a model, by reading the tests for races. Neither was seen to fail.

## How it showed

It could have shown as map 3 in place of map 4, or as a few probes while the fleet waits for a replica.

## Cause

The tests. One stopped the fleet as soon as a map was published, though agents hear of a map up to a twentieth of a second later.
Only the time that the command took to exit covered that. The other counted the probes within the 4 s in which a pause may still let some leave.

## Fix

The first waits until the agents serve the shard that follows the map. The second waits out the pause's stated delay. No assertion has changed.

## Test

`tests/fleet/test_remembering_agents.py`.

## Cost

Two tests take 5 s longer.
