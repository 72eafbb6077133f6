# A shard that was cut off said that a healthy agent was down

## Who found it

An independent checker of a fleet under load, a model.

## How it showed

The replica that held a live trace's shard stopped hearing the other two. 3.5 s later the trace was refused with "the agent
of v002 is down", just as the shard's successor became ready.

## Cause

The agent came by way of another replica's relay. A shard cannot tell its own deafness from an agent's.

## Fix

A shard gives a failed trace's verdict only after it has renewed its tenure once more. If it cannot, the API asks its
successor. A shard that reaches the control store but not the agent's relay may still blame the agent, until that has found another relay.

## Test

`tests/coordinator/test_live_verdicts.py`, on a stand-in for the tenure.

## Cost

Such a refusal takes up to half a second longer.
