# A live trace went on probing after it had timed out

## Who found it

An independent tester, a model, by reading.

## How it showed

In a test, a trace ran to its end although its time was up. Such traces go ahead of the round, and
no longer count toward the limit on live traces.

## Cause

Only the caller knew of the time limit.

## Fix

The trace asks no further hop after it.

## Test

`tests/shard/test_between_rounds.py`: `test_a_live_trace_that_has_timed_out_asks_no_further_hop`.

## Cost

Not measured.
