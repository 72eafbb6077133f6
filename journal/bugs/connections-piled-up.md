# Connections to replicas piled up

**Found** by an independent test of the distributed core, from the code.

**Cause.** A process keeps up to 1,024 routes, and workers' shards have new ports in every round. A route whose shard fell silent looked for a detour, and kept its own connection to every replica. A replica takes 4,096.

**Fix.** The routes of one process share those connections.

**Test.** The last in `tests/coordinator/test_detours.py`. **Cost:** none.
