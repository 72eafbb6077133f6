# A control store that was ahead of the backup lifted its blocks and deleted its maps

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

The store was restored to round 3, and etcd to round 4. The next round took the machines' outdated files as a first
round's: 369 probes went to a blocked prefix, and two maps were pruned.

## Cause

The inputs were looked for only under the latest round, which had no job.

## Fix

The loader goes back to the last round that has one, and the job is saved again under the latest. Nothing is pruned
until the files have been read.

Two more faults lay beside it. The lost round's number was kept only in the record, and is now set aside in the
store too. And a round that was running in the backup was published a second time under its number, though the
record knew of the first. It is now set aside with its batches.

## Test

`test_a_backups_inputs_hold_though_the_control_store_knows_later_rounds` in `tests/fleet/test_restored_inputs.py`,
and `test_nor_is_that_of_the_backups_running_round_or_once_the_record_is_lost_too` in
`tests/coordinator/test_recovery.py`.

## Cost

None.
