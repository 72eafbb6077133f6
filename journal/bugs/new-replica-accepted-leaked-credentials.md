# A new replica accepted leaked credentials

**Found** by an independent test of replacing a replica. Through the new machine, a revoked `operator.pem` granted itself a token, and a revoked agent's key saved 187 results.

**Cause.** `credentials --revoke` wrote only to `revoked.txt`, and a machine without that file took it for empty.

**Fix.** A replica adds its list to the store, so backups have it. Before it serves, it takes the lists of its disk and of the replicas that admit it. Replicas, APIs and workers then follow the store's list,
since a tester of the fix found that two new machines could admit each other before the one that had it.
An API whose own `api.token` is on the list accepts only named tokens: at first it exited, and took its replica along.
Refusing to start without the file was rejected: a replica that crashed while the file was being handed out would stay down.

**Tests.** `test_a_replica_learns_which_credentials_have_leaked` in `tests/coordinator/test_roster.py`, the last in `tests/fleet/test_access.py`, and `test_a_running_api_follows_the_fleets_list` in `tests/net/test_credentials.py`. **Cost:** deleting the file no longer undoes a revocation. Each API asks the store every 1.5 s.
