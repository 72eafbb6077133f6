# A restored backup probed space that every replica's blocklist named

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A backup was taken in mid-round, and a prefix was then blocked and reloaded. After the documented
restore the round sent 1,619 probes into it in 25 s.

## Cause

A deployed fleet read its files only at a reload or a round's start, so a recovered round, and live
traces between rounds, went by the backup's job.

## Fix

A leader that finds no record marks the state `unchecked`. No worker has authority until the files
have been judged as at a round's start, or reloaded. If no replica has the tenancy that the job
knows, this is a restore, and every replica must answer, since the absent one may hold the only
edit. A mere loss of the control store waits for none.

## Test

`tests/fleet/test_restored_inputs.py` with real processes, the restore tests of
`tests/coordinator/test_copies.py`, and `tests/coordinator/test_blocks_hold.py`.

## Cost

After the loss of the control store, probing waits for one more reading of the job, and for the
operator if the files are in doubt. The time was not measured.
