# Alias probes that a border rejects were not booked there

## Who found it

An independent tester of the budget, a model.

## How it showed

A listed border that guards the routers behind it was asked for 237 errors a second.

## Cause

Echo Requests had no pools, so the calendar never heard of the errors that they drew.

## Fix

Alias probes take the planner's way to the calendar, with a `like` for each /48 and a pool for the
fleet. The emulator has learned `Filter.GUARDS`.

## Test

`tests/budget/test_overruns.py`: `test_a_border_rejects_alias_probes_to_the_routers_behind_it`.

## Cost

That network, with a border of 20 a second, takes 242 s in virtual time. The release was not timed
with the filter.
