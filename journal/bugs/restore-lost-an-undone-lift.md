# A restore lost a block that `reload --from` had put back

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A block was lifted in a's files, and a backup taken. `reload --from b` put the block back. After a restore, 179 probes went to that prefix,
though the files on b and c named it.

## Cause

A copy that was as the backup had last seen it counted as no edit. But `--from` puts a copy in force without one.

## Fix

After a restore, or snapshots that an agent tells of, a block or budget that may be stricter than the one in force counts as an edit,
however old it is. The fleet waits for the operator to choose.

Not fixed: snapshots that no agent tells of. Every disk and file is then exactly as after a restart, so the fleet would have to wait at each restart
that follows a lift on one replica. The same holds if the first agent is heard after the files were judged. Judging them again at an agent's
word was written and dropped, since one agent that was taken over could then pause a sound fleet at will.

## Test

`tests/coordinator/test_unedited_copies.py`. Its last test is expected to fail.

## Cost

A restored fleet with such a copy waits for one command, even if the lift was meant.
