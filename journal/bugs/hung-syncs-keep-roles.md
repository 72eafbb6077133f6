# A replica whose syncs hung kept its roles

## Cause
Its trial write reached only the page cache. As the leader it then started no round and took no reload.

## Fix
The trial syncs. Two more things waited on such a disk: `status` and the look at the input files shared their threads with the hung syncs, and a reload
of files that only this replica had staged them on its disk. They are now staged from memory.

## Test
`tests/fleet/test_lesser_faults.py`. The leader gave way after about 15 s.
