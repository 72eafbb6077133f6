# A restart beside a broken link could loop

## Who found it

An independent tester of the fixes, a model.

## How it showed

The link between a and b was broken, and c was restarted. In one run of four, no probe was sent until the link was
mended. c's etcd kept ending with "cannot fetch cluster info from peer urls".

## Cause

The plan had c start with an empty directory, one second after it knew the plan. Such an etcd gives up if no other
can tell it its seat. But a heard of the plan only by a survey that waited 2 s for b. Any slow start does the same.

## Fix

The empty member waits until another's etcd answers the question that its own will ask, for up to 15 s. Starting
it again under the same plan was rejected: it could then vote on a disk that was emptied after it had voted.

## Test

`test_a_member_that_starts_empty_waits_for_a_slow_one` in `tests/control/test_hindered_restarts.py`.

## Cost

Such a start is later by the time that the other etcd takes to start.
