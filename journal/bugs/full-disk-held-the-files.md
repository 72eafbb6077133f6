# A full disk under the only copy of the files stopped rounds and reloads

## Who found it

An independent tester of these fixes, a model.

## How it showed

The files were edited on a replica whose data disk was full. The other two were up, but `round
start` and `round reload` failed with that disk's error, so nothing could be blocked.

## Cause

A replica staged its files in its own store before it copied them to a majority.

## Fix

If its own disk refuses, it stages them from shared memory.

## Test

`tests/fleet/test_reload.py`: `test_an_edit_is_taken_from_a_replica_whose_disk_is_full`.

## Cost

The compressed job is then held in memory once more. Not measured.
