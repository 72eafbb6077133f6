# A step of the wall clock stopped the schedule, or every reload

## Who found it

An independent tester of the core under faults, a model.

## How it showed

A clock that was a day ahead when a round started kept the next from starting for a day. After a step back,
the leader's own earlier write fenced every `reload`.

## Cause

A round's start was never doubted. Two writers of one epoch were ordered by the wall clock alone.

## Fix

The leader moves a start that lies in the future to the present. A writer's place in its epoch is after the
last that the replicas know.

## Test

`test_a_job_is_revised_after_the_wall_clock_has_stepped_back` in `tests/store/test_restores.py`, and
`test_a_start_in_the_future_does_not_hold_up_the_schedule` in `tests/coordinator/test_rounds.py`.

## Cost

One more round of calls for each takeover. Not timed.
