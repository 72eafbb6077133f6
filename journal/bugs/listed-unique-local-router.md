# A router listed under a unique-local address was overrun

## Who found it

An independent tester of the budget, a model.

## How it showed

It got twice its rate of 20 a second, again and again.

## Cause

Such an address names no router in a map, so no search named it. Each search's new pool had to find
that out for itself.

## Fix

The pool of a vantage and hop counts every reply, and probes that name nobody start slowly together.
So the calendar books them there without the planner's help.

## Test

`tests/budget/test_overruns.py`: `test_a_router_is_listed_under_a_unique_local_address`.

## Cost

The test's network takes 125 s in place of 132 at 5ea5549, with [all the new
rules](../budget/booking-rules.md) together. Virtual time, one run each.
