# A short outage of all agents ended the round

## Who found it

An independent tester of the fleet's history under faults, a model.

## How it showed

All agents lost the coordinators for 25 s after the census. The latest map then had 55% of links and
36% right paths, and was not `partial`.

## Cause

Each probe of an agent that had been away for 10 s was given up, even if all were away. Only the
census waited longer.

## Fix

While more than half of the agents that have served the round are away, the shard holds every probe,
and planners go on planning for all of them (`shard/attendance.py`). A successor knows them from the
saved results. Agents that never came do not count, so a fleet with many unused vantages still
works. When half are back, the rest get their 10 s anew.

## Test

`tests/shard/test_outages.py`: outages of 25 s, 5 minutes, and 700 s with a takeover, in the census
and after it.

## Cost

If most agents are gone for good, the round waits until it is cancelled.
