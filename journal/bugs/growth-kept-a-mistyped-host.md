# A growth kept a mistyped host

**Found** by an independent test of the operator's tools. The file was mended while `grow` still waited, the fleet accepted the wrong address, and the growth never ended.

**Cause.** Invitations were compared by names, and their addresses then held for good.

**Fix.** An invitation is refused while a newcomer's own file has other addresses. After the acceptance, the replicas follow a newcomer that runs elsewhere.

**Test.** `test_a_growth_waits_for_a_dead_replica_and_a_mended_file_and_outlasts_a_death` in `tests/fleet/test_upkeep.py`. **Cost:** none.
