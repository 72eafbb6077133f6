# Shards kept the ties of an inventory that had been mended

## Who found it

An independent tester of the operator's tools, a model, by reading.

## How it showed

It has not shown on a real fleet. In virtual time, with the listed routers tied in pairs in the shard's graph alone, path accuracy fell
from 98.0% to 95.6% on one seed and from 99.7% to 99.5% on another. No link was false. Some of that may be the redrawn flows.

## Cause

A shard's graph takes its listed routers from the job once. A reload that split one restarted only the keeper.

## Fix

Such a reload restarts the shards too. Trees that were finished under the wrong inventory stay.

## Test

`tests/shard/test_mended_inventory.py`.

## Cost

A failover at such a reload.
