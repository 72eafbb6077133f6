# A restore with a reissued certificate undid revocations

**Found** by an independent test of the operator's tools. The lost machines had taken `coordinator.pem` with them. Under a new one, a token and an agent that were revoked after the backup worked again.

**Cause.** [What agents keep](restore-undid-revocations.md) was signed with a hash of that very file. A copy that failed was overwritten without a word.

**Fix.** It is signed with the replica's private key, and carries the certificate. Any replica under the same authority can check it, and one that fails is logged.

**Test.** The last in `tests/coordinator/test_revocations.py`. **Cost:** about 600 bytes for each signature.
