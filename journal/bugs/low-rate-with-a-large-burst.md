# A low rate with a burst of 4 or more was overrun

## Who found it

An independent tester of the budget, a model.

## How it showed

A listed router of 2 a second, burst 5, got 5 in a first round and 10 in a second.

## Cause

Only a small burst made a router frail, though the sliding second left room for one surprise.

## Fix

A router is frail by its room: the smaller of its burst and what the share leaves of its rate.
Narrow pools slow down for the tightest router that has answered.

## Test

`tests/budget/test_overruns.py`: `test_a_low_rate_with_a_large_burst`.

## Cost

The test's two networks took 508 and 426 s in place of 1,810 and 648, in virtual time, before the
planner's own changes.
