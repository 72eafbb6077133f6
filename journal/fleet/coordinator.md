# Running planners as processes

## Problem

Planners have no I/O and no clock. Something has to place them on replicas, keep their tenures,
replace them, and take a round from its files to its map. The time of `hopfleet map` is the
product's main figure, so none of that may add more than a few seconds.

All figures here are single runs on a 32-core machine that was shared, with the load average given.

## Choices

These were made on reasoning. Only those with figures were compared with an alternative.

- **No placement by the leader.** Every replica watches every role, and they take turns, 0.4 s apart,
  to claim a vacant one. A failover then needs no leader. The leader only opens, seals and publishes.
- **The worker holds its own tenure, in a second thread.** If the replica held it, a frozen worker
  would keep its role, and a busy result store could cost a healthy shard its state. The price is
  that a planner stuck in an endless loop keeps renewing.
- **Pause and budget cuts ride on authority.** A shard leases only up to one term after it last read
  a state that was not paused, with a revision that it follows. A message to each shard would have
  no bound under a partition.
- **The result store is the truth about rounds.** The leader can rebuild the control record from it,
  which a lost embedded file needs anyway. So `hopfleet map` makes a new control store for each run:
  a warm round waits out no old tenure, etcd's ports need not persist, and the recovery path runs
  every time.
- **Fork, never exec.** The imports take about a second. The supervisor has no event loop and forks
  its children itself; each replica forks a fork server before it has threads. 600 idle agents then
  take 4.3 GB of proportional memory, 7 MB each; one started alone has 43 MB resident. Every child
  asks the kernel to kill it with its parent, which also works when it is frozen.
- **Files, not uploads.** The leader reads the operator's files when a round opens, so a nightly
  download of a routing table needs no further step. Each replica needs a copy.
- **New vantages restart the workers.** Growing every per-vantage table in a live planner would be a
  second path beside recovery, and a rarely used one.

Of a warm `small` round of 59.2 s on two cores (load 19), 2.7 s passed before the shard was ready,
most of it in imports, and 1.1 s between the seal and the exit.

## What failed

| what | how it showed | fix |
|---|---|---|
| Each watcher polled the control store by itself. | With two shards, etcd used 1.2 cores and the replicas 0.6. | One read for each process, ten times a second. A stale copy is safe, since the claim is a swap. |
| A worker listened before its planner was ready. | 600 agents shook hands, were refused, and came back. Shards were ready after 5.5 to 11.5 s (load 24). | Reserve the port, listen later, and hold directory answers until there is one: 0.1 to 0.2 s (load 29). |
| Agents hung up on a shard that answered late. | On `meridian`, 35 s in, shards spent 92% of their time on handshakes, which made them late again (load 117). | Keep the connection while the address stands. Handshakes left the profile (load 141). |
| The garbage collector was off in workers. | Each closed TLS connection leaked 72 KB, counting both ends. | Collect the youngest generation only. |
| A replica counted as up when its result store was. | In a drill its etcd member had failed to rejoin, and a rolling restart would have lost the quorum. | `up` needs a linearizable read from its own member. |
| A replica with a full disk kept winning its roles. | Found by review. | It waits one term longer, and steps down as leader. |

uvloop was tried on half of the processes of one `medium` run (load 90). Agents used 61 CPU seconds
against 68, and shards 32 against 29. That did not pay for a dependency whose timers fire early.

## Failover

`bench/failover.py`, `medium`, 12 tries, load about 55: 90% of the earlier probe rate came back after
a median of 11.9 s, and 15.3 s at worst, with no overrun. The first three tries took under 2 s,
probably because the round was still speeding up. In one kill that was followed closely, the
successors claimed their roles after 4.3 s and had recovered 1.2 s later. The rest is the planner
regaining its pace, so the aim of 10 s is not met, and a shorter term would not be enough.
