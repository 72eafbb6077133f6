# A cancelled map called unblocked targets blocked

## Who found it

An independent tester of the fleet under load, a model.

## How it showed

Six targets were unblocked by a reload in a paused round, which was then cancelled. The map had all six as
`blocked`.

## Cause

The shard drops a freed target's saved end only from its own view. The builder read that end until the target
was traced.

## Fix

The builder of a cancelled round withdraws a `blocked` end that the job's blocklist no longer covers. A round that
ended by itself keeps it: a reload after its end changes nothing about why the target was left out.

## Test

`tests/maps/test_open_reasons.py`. Its first test was an expected failure.

## Cost

One pass over the targets, in cancelled rounds.
