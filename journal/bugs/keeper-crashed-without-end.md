# A keeper that always crashed held its round up

**Found** by a review of exceptions and waits, with [the same fault in shards](planner-crashed-without-end.md).

**Cause.** Nothing counted its crashes. A bug in its resolver of identities even passed for a killed process.

**Fix.** It saves each crash in its own log. At the fourth between which the round got no further, it lists the unfinished targets as `abandoned` and seals the round, which the leader then publishes.
Running on without the resolver was rejected, since a router's interfaces would then each get a budget.

**Test.** `test_a_round_ends_although_its_planners_always_crash` in `tests/fleet/test_mishaps.py`. **Cost:** a keeper that has crashed reads the round's batches before it ends, for a minute at most.
