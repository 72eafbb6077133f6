# A live trace in an outage of the control store blamed a sound agent

## Who found it

An independent tester of the core, a model.

## How it showed

With the control store frozen for 8 s, 23 of 24 traces got status 400, and were told that their agent was down or could not send.

## Cause

A shard that is out of office hears no agent. Its verdict was held back only while it still was, but came just after it had renewed, before the agents were back.

## Fix

A failure is not final if the shard was out of office during the trace, or in the 10 s before. The API tries again, or answers 503.

## Test

The last test in `tests/coordinator/test_live_verdicts.py`.

## Cost

For 10 s after such an outage, it takes longer to learn that an agent is really down.
