# One broken link between a worker and the leader ended monitoring

An independent test of the distributed core found it.

## How it showed
No event came during the cut, nor for 300 s after it. `status` named no problem.

## Cause
Replicas did not pass the monitor's calls on for a worker. The refusal ended the monitor, which rested ever longer, up to 30 minutes.

## Fix
They pass them on. A rest lasts a minute at most. A shard that should have a monitor says how long that has been silent, and `status`
names it from 90 s on.

## Test
`tests/events/test_office.py`.

## Cost
None.
