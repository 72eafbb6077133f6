# An early cancel could drop the learned limits

## Who found it

An independent tester of the operator's tools, a model, as a lead.

## How it showed

In a test: a round was cancelled when one shard had traced a target, and the first had saved nothing. Its map had no limits, so the
next round would have overrun those routers again.

## Cause

Only the first shard hands the last map's limits on. A map that traced nothing was already passed over, but not such a one.

## Fix

A cancelled round that has saved no word on any limit gets those of the map that it started from.

## Test

`tests/coordinator/test_cancelled_limits.py`.

## Cost

A cancelled round's batches are read once more.
