# Probe ids were used again after a restore

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

25 of 6,292 results that were confirmed after a restore were not in the map.

## Cause

An id is made of the shard's epoch. The restored shard took the epoch of a lost one, whose results the agents
still held, and the builder keeps one result for each id.

## Fix

A deployed fleet that has lost its record skips 1,000 to 2,000 epochs. The number is random, since one backup
may be restored twice.

## Test

`test_a_restored_fleet_keeps_clear_of_the_epochs_that_followed_its_backup` in
`tests/coordinator/test_recovery.py`.

## Cost

None.
