# A cancelled map calls unblocked targets blocked

## Who found it

An independent tester of the fleet under load, a model.

## How it showed

Six targets were unblocked by a reload in a paused round, which was then cancelled. The map had all six as
`blocked`.

## Cause

The shard drops a freed target's saved end only from its own view. The builder reads that end until the target
is traced.

## Fix

None was tried: it was found after the last merge.

## Test

`tests/maps/test_open_reasons.py::test_a_target_that_is_no_longer_blocked_is_cancelled`, an expected failure.

## Cost

None.
