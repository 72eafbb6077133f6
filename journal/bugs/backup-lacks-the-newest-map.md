# A backup taken just after a publication lacked that map

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

Restored, the fleet served no map at all, though the one before was on every disk.

## Cause

A map is published once a majority has it, and a replica that stopped did not finish its copy. Recovery gave
up at the first lost map.

## Fix

A deployed replica that is told to stop first takes what the others hold, for up to a minute. Recovery falls
back to the newest sound map.

## Test

`test_a_replica_that_stops_first_takes_the_map_that_it_lacks` in `tests/store/test_restores.py`, and
`test_a_backup_that_lacks_its_newest_map_gives_the_one_before` in `tests/coordinator/test_recovery.py`.

## Cost

A stop takes up to a second longer while a peer is frozen or cut off.
