# HEAD on a map's routes gave 405

## Who found it

An independent tester of the clients, a model.

## How it showed

A HEAD request for a manifest or a file was refused.

## Cause

The routes were added for GET alone.

## Fix

Each GET route takes HEAD too.

## Test

`tests/api/test_one_map.py`.

## Cost

None.
