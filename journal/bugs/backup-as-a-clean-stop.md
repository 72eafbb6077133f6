# A backup was believed as a clean stop, and map numbers were used again

## Who found it

The project's own records, read by a model that listed the known bugs.

## How it showed

A restored copy of a stopped replica let a bare majority start without a saved batch. After all replicas were
restored, new maps took the numbers of lost ones.

## Cause

The mark of a clean stop was copied with the files. And nothing on a restored disk knows what came after it.

## Fix

The mark holds the inode and change time of the directory, which no copy shares. A snapshot of a whole file
system still passes for a clean stop, though [its job is checked](restore-with-its-control-store.md).

If the control store outlives the disks, its round number is kept. If it is lost too, numbers are still used
again. Skipping ahead by the time since the backup was considered, but rounds on request have no least length,
and a data directory that was only moved looks the same as a restored one.

Two more ways were weighed later, and not built. Agents remember the last round that they served, but only until
they restart, and one that lied could end any round. A jump by the clock would need a round that was running in
the backup to give up its number too, and so its saved results, on every restore and every move of the disks. Nothing
else differs between a fleet that published after its backup and one that did not.

## Test

`test_a_backup_of_a_stopped_replica_is_not_taken_for_a_clean_stop` in `tests/store/test_restores.py`. In
`tests/coordinator/test_recovery.py`,
`test_a_record_that_outlives_the_maps_keeps_their_numbers_from_being_used_again`, and an expected failure for
the rest.

## Cost

A clean stop by 5ea5549 is not believed, so the first start after the upgrade needs every replica, unless they
restart in turn.
