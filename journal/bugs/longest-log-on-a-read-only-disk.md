# After a crash of all replicas, one read-only disk held up both stores

## Who found it

A developer, a model, while fixing [a read-only member](read-only-member-holds-up-etcd.md). The result store's part showed when this fix was tried on a real fleet.

## How it showed

All replicas were killed, and one came back on a read-only disk. If its etcd log was ahead, etcd never started. Whatever the logs,
the other two stayed `catching up`.

## Cause

After a crash of all, any one disk may be old, so each store needs what the read-only disk holds. etcd cannot start without
writing. The result store wrote down the caller's marks before it listed its holdings, and touched whatever it read.

## Fix

That member's etcd runs on a temporary copy of its directory. Its own disk grows old meanwhile, which the guards allow of any one disk.
So does one on a full disk whose vote is needed beside a learner. Only one member of a plan does so, so every write is also on a real disk.
It rejoins in the usual way once its disk takes writes
and all members vote. Starting without its log would be simpler, but loses an acknowledged write if a second disk is old.

A replica of the result store that is read-only or full now lists its holdings as one that does not serve. That counts toward no majority,
and to a replica that catches up it is a disk that may be old.

A disk that cannot be read either is still waited for, as a replica that is down is.

## Test

`test_also_if_its_log_is_the_longest`, which was expected to fail, and the next test in `tests/control/test_hindered_restarts.py`;
the first two in `tests/store/test_unwritable.py`.

## Cost

About 200 MB of memory while the disk is read-only.
