# A shard on a worker outlived a restore

Shards on replicas die with them. One on a worker kept repeating its last batch while all replicas were restored from a backup.
They took it, far beyond the end of their log, and the gap passed for a loss: the restored round ended without a map.

A worker now ends its roles once no replica has answered it at two checks in a row. One that is frozen throughout a restore could still do this, so the manual says to stop workers too.
`tests/fleet/test_upkeep.py` leaves its worker running. It meets the case only if that holds a shard at the time.
