# A mended map was in no store and no backup

**Found** by an independent test of backups. One bit flipped in another file of a map on each replica. The API answered from it, but no replica got it back, and every backup failed without it.

**Cause.** Only a reader put a map together from its damaged copies, and into its own cache.

**Fix.** A replica or a backup that lacks a published map does so too. A replica's tries get rarer while they fail, since each reads all the damaged copies.

**Test.** `test_the_replicas_and_a_backup_get_a_mended_map_too` in `tests/store/test_bundles.py`. **Cost:** `operator.pem` can read the damaged copies too.
