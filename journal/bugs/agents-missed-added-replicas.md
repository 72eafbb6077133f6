# Running agents never learned of added replicas

**Found** by an independent test of `grow`. After one replica had become three, the first died. The other two led, and no probe was sent.

**Cause.** An agent called only the replicas that it was started with.

**Fix.** Relays announce the replicas' addresses. An agent whose own are the first of them adds the rest, as its last resorts.
One that was given other addresses, as for NAT, adds none: it might reach one relay by two names. The manual says to restart it.

**Tests.** `test_an_agent_learns_of_added_replicas…` in `tests/agent/test_process.py`, and the last in `tests/agent/test_guard.py`. **Cost:** some 20 bytes for each replica in a relay's announcement.
