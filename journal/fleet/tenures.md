# Owning a role without leases in the store

## Problem

Routers check no fencing token. If two owners of a shard both grant slots for one instant, a budget
is overrun, whatever the store later says. And probing must be back within 10 s of a kill or freeze.

## Choices

These were made on reasoning, and then measured or tested. No alternative was built.

- **Watched records, not etcd's leases.** A lease expires on the clock of whichever member leads,
  and the embedded store would need a twin of it. A record that the successor sees unchanged for a
  term needs only two monotonic clocks and compare-and-swap.
- **Compare values, not revisions.** Revisions repeat once the embedded file is lost. A record with
  a random nonce does not. Renewals change a second key, so the fence stays constant for a tenure.
- **Send a swap once.** A write that timed out at a frozen member can still land after its retry
  was acknowledged. So reads go to one more member every 250 ms, and a swap first makes such a read
  to find a member with a quorum. That doubles its round trips, and is all the failover there is.
- **A term of 4 s, renewed every 0.5 s.** With etcd's leader killed or frozen along with a holder,
  takeover took 4.4-5.3 s in 20 trials. Other holders' authority never fell below 1.67 s, just above
  the 1.5 s for which shards book ahead. A shorter term would make every election stall every shard.
- **Outages are not silence.** At most 0.5 s between two reads counts toward the term. Otherwise
  every role would change hands the moment that the store came back, and each shard would have to
  recover its state.

## The embedded store's file

An empty file says that every role is free while its holder is still granting. An old file revives
a former holder beside its successor. So each start writes a random *era*, which is part of every
fence and every observation. The seeded storms of `tests/control/test_tenure.py` find overlapping
authority when the era is hidden, and none in 15 seeds with it. Waiting a term at the very first
start would add 4 s to each `hopfleet map`, so the supervisor vouches that nothing is running yet.
