# The default diff lost the changes across a cancelled round

## Who found it

An independent tester of the clients, a model.

## How it showed

After an early cancel, the API's default diff compared 0 paths, so what had changed since the round before never showed.

## Cause

Only an outage's empty map was passed over.

## Fix

A cancelled map is passed over too, unless no other is kept.

## Test

`tests/api/test_one_map.py`.

## Cost

Changes that a late cancel's map showed are shown again with the next map.
