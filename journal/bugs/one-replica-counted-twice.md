# One replica counted as two

**Found** by an independent test of the operator's tools. A worker whose file listed only the third replica confirmed results that no map had, and `backup --coordinator` with it lacked the latest map.

**Cause.** A caller added a vote's addresses to its own by position, so `[c]` became `[c, b, c]`.

**Fix.** A vote gives the voter's place, and `Replicas.is_majority` counts distinct places of the voters' own list. The caller's addresses only say where to begin: where one fails, those that the voters name are tried.
A worker likewise takes the list from the replicas. Refusing a short list would have been simpler, but other commands accept any one replica.

**Test.** `test_no_list_makes_one_replica_a_majority_or_two_less_than_one` in `tests/store/test_quorum.py`. **Cost:** a few bytes in each vote.
