# A relay doubled an agent's distance

**Found** by an independent test of the distributed core. With agents and replicas all 280 ms apart, maps were partial, or the round stalled.

**Cause.** An agent took the first relay through which a shard answered at all. That was 560 ms to a shard on another replica, and a shard admits no agent beyond 500.

**Fix.** Both legs are read from the kernel's round-trip times, and a relay announces its own. A route over 350 ms does not count as reaching its shard, so the agent opens further lines,
last of all to the shard's own worker, and takes the shortest. Times measured by calls were not tried: under load every route would seem long, and all agents would shake hands with all replicas.

**Test.** `test_a_distant_agent_takes_the_relay_beside_its_shard` in `tests/agent/test_process.py`. **Cost:** a distant agent keeps up to one line for each replica and worker, and needs up to 5 s for each.
