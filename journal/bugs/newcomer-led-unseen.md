# A newcomer led, and commands found no leader

**Found** by an independent test of `grow`. While a dead machine held the growth up and a new replica led, `status`, `round pause` and `access revoke` failed for whoever had the old file.

**Cause.** A command is referred to the leader by another replica's status, which listed only the replicas that this one had been started with.

**Fix.** The status lists the newcomers as soon as they are accepted, which is when they begin to count. `grow` now always asks the replicas whether it is done.

**Test.** `test_a_growth_waits_for_a_dead_replica_and_a_mended_file_and_outlasts_a_death` in `tests/fleet/test_upkeep.py`. **Cost:** two more calls for a status during a growth.
