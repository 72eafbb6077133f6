# Shared credentials could not be revoked singly

**Found** in the manual. A leaked `read.token` took `api.token` with it, and a leaked `operator.pem` or `worker.pem` took every file of the fleet.

**Cause.** Nothing named one credential.

**Fix.** `hopfleet credentials --revoke FILE` lists its digest in `revoked.txt`, and issues another. Servers refuse what that file lists.

| option | verdict |
|---|---|
| through the store, as for named tokens | a replica that is cut off would have to refuse Prometheus just when it is needed. And whoever stole `operator.pem` could revoke its successor |
| deleting the file and running the command again | an operator who had only moved it away would revoke it unawares |
| shorter lifetimes | a stepped clock or a missed renewal would stop the fleet |

**Left.** It holds once a replica has restarted with [the list](new-replica-accepted-leaked-credentials.md). Replicas trust each other fully, so their own certificate is still replaced only with all others.

**Tests.** Those of `--revoke` in `tests/net/test_credentials.py`. **Cost:** one hash for each connection.
