# A worker lost the replicas that had moved

**Found** by an independent test of the operator's tools, from reading, and then shown with real processes. After two of three replicas had been replaced at new hosts, a worker was `unfit` for good, also after a restart.

**Cause.** For a name that its own file listed, it never took the address that the replicas gave.

**Fix.** It keeps an address while that answers, and otherwise tries the other. Always believing the replicas would fail the other way round, since the one that briefs it may still run with its old file.

**The first fix made a bug,** which an independent test of it found. While a replica was down, neither address answered, and a shard that started then kept whichever was being tried. If that was one that a worker cannot use,
another replica's death later stopped the round. Roles now get a new address only once it has answered.

**Test.** `tests/coordinator/test_worker.py`. **Cost:** none.
