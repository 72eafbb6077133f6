# A shard on a worker outlived a restore

Shards on replicas die with them. One on a worker kept repeating its last batch while all replicas were restored from a backup.
They took it, far beyond the end of their log, and the gap passed for a loss: the restored round ended without a map.

The first cure had a worker end its roles once no replica answered it. That missed one which was frozen throughout, and is gone.
Now a replica that lacks the record before asks a majority for it, once for each writer. If none has it, the writer is fenced.
Refusing every record after a gap would have been simpler, but a replica that lags could then not vote until its next repair.

`tests/store/test_restores.py` has the case.

That left a writer that is frozen between reading a log and saving its own record 0, whose history then spoke of records that the backup lacks.
Each write now names its [generation](../fleet/generations-and-homes.md), at a cost of some 30 bytes. The last test in `tests/store/test_backups.py` shows it.
