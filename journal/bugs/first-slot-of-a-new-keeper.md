# A new keeper's first slot could follow its predecessor's last at once

## Who found it

An independent tester, a model, by reading.

## How it showed

In a test, a keeper that had waited for its authority booked a router of 1 a second 0.15 s after
getting it.

## Cause

The slot that a successor leaves free was counted from its start, and it may start while the earlier
tenure runs out.

## Fix

It is counted from the first booking under its own authority.

## Test

`tests/budget/test_calendar.py`:
`test_a_slot_lies_between_a_predecessors_last_and_the_first_of_a_keeper_that_has_waited`.

## Cost

One slot of each router at a takeover. Not measured.
