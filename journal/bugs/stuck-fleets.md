# Faults that stopped the fleet without killing anything

Each was found by running the released commands. Options were compared on reasoning, except where
a result is given.

## A frozen builder

Workers lose their tenure when they freeze. Loaders and builders hold none, and the leader waited for
over 8 minutes.

| option | why not |
|---|---|
| a time limit | A build takes from a second to minutes, and a limit that is too short never publishes. |
| a tenure, or beats alone | They come from a thread, which a long call into NumPy can hold up. The same build would be killed each time. |
| the process's state is `T` | It misses a frozen cgroup. |
| **beats, and when they stop, CPU time** | Chosen: 4 s without a beat, without CPU time and without waiting for a core. |

The check is in the fork server's client, so it covers every child and the fork server itself. A
chore that waits for ever while its process is well is not caught.

## A send that fails for good

The agent called every send error a missed slot, and the shard booked it again for ever. Counting it
as unanswered would invent silent hops. A limit on retries in the shard would be used up within a
link's flap, since retries come in tens of milliseconds. A grace period for each target would cost
seconds of slots for each. So the agent keeps one period for each errno: 3 s of `NOT_SENT`, then
`UNSENDABLE`. The price is that a standing reject route uses up the grace of a later flap with the
same errno, whose probes are then given up as for an absent agent.

## A live trace that looked like a success

Silence at the end of a path and a dead gateway give the same packets. So a trace that ends in
silence asks an earlier hop again, which usually costs one probe.

## A full disk

Free space says nothing of quotas or inodes, so a replica tries to allocate 1 MiB. The supervisor
died writing `processes.json`, and again on children that could not start. It now removes the stale
listing and keeps trying while the disk is full. `hopfleet map` stops instead: all its replicas
share the disk, so it would wait for ever.

## Requests that never end

A timeout alone leaves the server out of files for its whole length, and clients can come again. So
waiting connections are also limited, and the oldest makes room. With 1,100 of them under
`ulimit -n 1024`, a new client is answered before any has timed out.

## Totals that fell

The status summed the shards that answered. A cache in each process would fix a scrape, but not the
first `status` during a freeze, nor a new leader's. So the leader also records four numbers a shard in
the round's state every 2 s. Event counts are only cached: after a takeover they stand still until
the successor passes them.

## etcd 3.6

No 3.6 binary was at hand, so its source was read. Of the daemon's flags only `--max-snapshots` is
deprecated, for removal in 3.8; it is no longer passed, and etcd keeps five small files in place of
two. `etcdctl snapshot restore` is gone. The log's record types and framing are the same.
