# A paused round gave its targets up while its agents were down

## Who found it

Two independent testers, of the core under faults and of the operator's tools, both models.

## How it showed

A round was paused, its agents stopped and its replicas restarted. When the agents came back after 6
minutes and it was resumed, most targets were `no_vantage`.

## Cause

A new shard waited five minutes for an agent and the census 40 s more, also during a pause.

## Fix

The five minutes count only while the shard may probe. And a shard with saved results waits for the
agents that gave them, however long: see `agents-outage-guts-the-round.md`.

## Test

`tests/shard/test_outages.py`: `test_a_pause_does_not_count_as_waiting_for_agents`.

## Cost

None.
