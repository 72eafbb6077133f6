# A revoked agent probed on through a replica that was cut off

**Found** by an independent test of the operator's tools. A minute after `access revoke --agent`, the agent's probes were still leased and confirmed.

**Cause.** A relay learns of revocations from a majority of the store, and barred nobody new while it waited for one. Cut off from the other replicas, it still reached the shard on a worker.

**Fix.** What a relay has read is good for 4.5 s from when it asked. After that, and before its first read, it refuses every agent's calls, and the agents go to another relay.
It keeps their connections, since hundreds of new handshakes would stall it just as it recovers. Shards check nothing: every way to them leads through a relay.

**Test.** `tests/store/test_revocation.py`. **Cost:** relays ask every 1.5 s instead of 2, and one whose store takes over 2.25 s to answer turns agents away for part of the time.
