# Progress stood at 95% while a round was traced again

## Who found it

An independent tester of the operator's tools, a model, as a lead.

## How it showed

After an upgrade in mid-round, `status` said "95%; 60 of 60" for the whole of the new pass. By the code, a route change does the same.

## Cause

The fleet keeps each shard's highest figures, so that they do not fall at a takeover. It could not tell a takeover from a new pass.

## Fix

A shard reports which pass it is in, and the figures of the last one count. No end is then foretold: the time since the
round's start would make it many times too late.

## Test

`tests/coordinator/test_progress_of_passes.py`.

## Cost

No expected end in a second pass.
