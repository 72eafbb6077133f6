# A last hop whose Unreachables come late was overrun

## Who found it

An independent tester of the budget, a model.

## How it showed

A listed router that refuses after 3 s of neighbour discovery got up to 157 a second.

## Cause

Probes past it were booked there with a chance of 0 to 0.3. An error that came after its probe had
been counted as silent taught no pool.

## Fix

A doubtful probe past a flow's last router pays a whole slot there, until 12 have shown how many it
refuses. The calendar keeps a silent probe's claim, so that its pools learn of a later error. An
error without any claim is charged as a surprise.

## Test

`tests/budget/test_overruns.py`: `test_a_last_hop_refuses_after_neighbour_discovery`.

## Cost

The test's network takes 113 s in place of 105 at 5ea5549, with [all the new
rules](../budget/booking-rules.md) together. Virtual time, one run each.
