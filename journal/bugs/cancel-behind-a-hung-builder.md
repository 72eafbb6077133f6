# A cancel of a stuck build waited behind a builder that hung

## Who found it

A developer of the coordinator, a model, while writing the test of that cancel.

## How it showed

The cancel was confirmed, and the round stayed in `publishing`. It would have for three tries of two hours each.

## Cause

The leader looked at the cancel only between its turns at the build.

## Fix

It kills the builder as soon as the cancel is in the record.

## Test

`test_a_cancel_ends_a_stuck_build_and_waits_for_no_builder` in `tests/fleet/test_mishaps.py`.

## Cost

None.
