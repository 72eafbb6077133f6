# A live trace that had run out of time was run again

## Who found it

An independent tester of the core's changes, a model.

## How it showed

If the control store had been away meanwhile, the client got "no answer in time" after two minutes, in place of a refusal after one.

## Cause

[The retry after an outage](live-trace-in-a-control-outage.md) did not ask whether any time was left.

## Fix

It does.

## Test

`test_a_trace_that_has_run_out_of_time_is_not_tried_again` in `tests/coordinator/test_live_verdicts.py`.

## Cost

None.
