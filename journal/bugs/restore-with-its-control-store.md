# A restore that included the control store brought back a blocklist

## Who found it

A model that read the code suspected it, and a developer of the coordinator, a model, reproduced it. So did an
independent tester of the operator's tools, a model.

## How it showed

The store and etcd were both put back to a time in mid-round. The round sent 570 probes into a /32 that every
replica's blocklist named.

## Cause

A restore was known only by a record that was missing, or of another round. A snapshot of the disks leaves no trace
on them at all.

## Fix

But no disk goes back under a running replica. So the leader keeps the replicas' incarnations in the record, and
once most have changed without it, the record may be a backup. No worker starts until a leader has marked it so and
skipped the epochs, and none probes until the files are read. Incarnations rise by a random step, or a restore could
repeat those in the record.

An ordinary restart of most replicas looks the same. So unless the replicas' directories are new, only an edit that
is stricter than the stored job is judged. Any other waits for its reload, and the round goes on.

## Test

`test_disks_that_go_back_in_time_together_bring_back_no_lifted_block` in `tests/fleet/test_mishaps.py`,
`test_after_a_restart_only_a_stricter_edit_holds_probing_up` in `tests/coordinator/test_copies.py`, and [the random
test](blocks-on-the-wire.md).

## Cost

After a restart of most replicas, probing waits for a look at the files. It stops, and `status` says why, if one is
missing, if an edited blocklist or inventory cannot be read, or if a stricter edit is one that a round's start would
not take.

## Two faults in that fix

A tester of the fixes, a model, found both.

- A replica that started after the others was never looked at, though it alone had the files. The record now names those
  that were away, and the files are read again when one answers. That alone left 10 of the tester's 272 probes in blocked space, so a majority
  without any input files also waits. One that has files goes on under the stored job until the last replica comes, and
  for up to 5 s more: waiting would let any dead machine stop a restarted fleet. That is an expected failure, in
  `test_disks_that_went_back_unseen_wait_for_the_replica_with_the_block`. The other test is
  `test_a_replica_that_was_away_at_a_restart_has_its_files_read_when_it_comes` in `tests/fleet/test_restored_inputs.py`.
- Every upgrade passed for a restore, since earlier releases did not note whose disks they were, and any edit halted the
  round. If all replicas answer, it is now judged as a restart. The test is `test_an_upgrade_halts_a_round_only_for_a_stricter_edit`
  in `tests/coordinator/test_copies.py`.
