# A reply from beyond an end was forgotten in a failover

An independent test of maps' claims found this by reading the code.

## Cause

Such a reply puts the end on appeal, which is decided late in the round. The list of appeals was in memory, so a successor would publish the false last hop.

## Fix

Each appeal is saved in `passed`, and a successor decides it again.

## Test

`test_a_later_reply_from_beyond_an_end_withdraws_it`, in `tests/planner/test_passing_ends.py`.

## Cost

A successor repeats the appeals that were decided already.
