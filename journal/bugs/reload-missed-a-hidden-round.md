# A reload missed the job that a failed start had left

## Who found it

An independent tester of the fleet's fixes, a model.

## How it showed

A leader froze during `round start`, and the command failed. A prefix was then blocked and reloaded.
After the next failover, round 2 began with the old blocklist, and sent about 250 probes there.

## Cause

The deposed leader's loader saved the next round's job, which nothing fenced. The reload revised
only the last recorded round, and a later leader adopted the hidden one. Reading the files again at
that point is not enough, since the replica with the edit may be the one that failed.

## Fix

A reload first fences earlier leaders off the next round's job. If that round has been begun, it
saves the new inputs there too.

A new leader also fences its predecessors' loaders before it looks at the store, so that no round begins unseen.

## Test

`tests/coordinator/test_copies.py`: `test_a_reload_reaches_the_job_that_a_failed_start_left`;
`tests/store/test_fenced_jobs.py`.

## Cost

Two more calls to the replicas in each reload. Not measured.
