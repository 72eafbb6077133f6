# The result store

## Problem

A customer-sized round saves some 60M results from up to 16 shards, and an agent's acknowledgement
waits on each save. Saved results must survive a minority of replicas returning with an empty or old
disk. An etcd member restarted that way votes and silently loses writes, and a plain majority store
has the same flaw: A and B acknowledge, A is wiped, and A with C is a majority that has nothing.

## Options

**Results in etcd.** It carries tens of MB/s, holds it all in memory, and would put bulk writes in
front of tenure renewals. Not built.

**A set of batches, read as a union.** This was the starting design, and is enough for hop results.
It is not enough for conclusions, whose tables have "first row stands" rules. A batch that a deposed
owner left on one replica is invisible to the successor, which concludes otherwise; repair then
spreads the stray batch and the builder reads both. So each owner first saves the history that it
builds on, and readers follow the newest history. That costs one save for each takeover.

**Maps named by version.** A builder that dies after copying its map leaves a "map 7" that differs
from its successor's, if only in its timestamp. Recording a digest in the control store settles
that until the embedded store's file is lost. A one-record log for each version settles it in the
replicas, with the code that shards already use. Jobs and their revisions use it too.

**Incarnations from the control store.** Then the store could not start without it, and it could
not be rebuilt from the store. Replicas instead take a number one above the highest that the others
know, and every answer carries all known numbers (the technique is known as crash vectors).

**A file for each batch, or segments.** 300 durable writes of 20 kB, alternately, on a busy machine:

| | median, ms | 99th percentile, ms |
|---|---|---|
| append to a segment | 1.4, 1.3, 2.7 | 6.5, 10.2, 23.8 |
| write, fsync, rename, fsync the folder | 2.3, 3.9, 2.5 | 14.3, 18.8, 13.5 |

The latency gain is small and noisy. Segments won on count: an hour of 16 shards at 20 batches a
second is a million files. They are never truncated, since readers step over bad bytes, so a worker
hard-links its replica's file and reads it in place while the replica appends or prunes.

**Compression**, for a batch of 4,000 synthetic hop results:

| | bytes a result | CPU, ms |
|---|---|---|
| none | 61 | 0.20 |
| lz4 | 40 | 0.43 |
| zstd | 28 | 0.84 |

Every byte crosses TLS three times and is synced three times, so zstd.

**Small batches.** A shard may save 20 times a second, so an hour is over half a million batches,
and every takeover and build decodes them. Compressing each table's stream whole, in place of
Arrow's compression of each buffer, and reading neighbours as one stream gave, for each batch:

| | 50 results, before | after | 4,000 results, before | after |
|---|---|---|---|---|
| bytes | 4,743 | 2,619 | 112,849 | 123,366 |
| decode, microseconds | 453 | 143 | 2,147 | 1,779 |

Readers then also handle thousands of times fewer tables.

## When may a bare majority start?

With `m` replicas unheard and `u` of the heard ones unverified, a saved record is on at least
`majority - m` heard disks, of which `min(u, minority)` may have lost it. A replica catches up only
when the first number is the greater; a test compares that rule with brute force. For three
replicas it means that a crashed one needs both others. That is the price of never trusting a disk.
The exception is a disk that records a clean stop, after a 10 s wait for the others: without it,
nobody could upgrade a fleet while one machine is away.

## What failed

- A checksum over the payload as read accepted a last record whose length field had grown, because
  the read stopped at the end of the file. A test that flips a bit in every byte found it.
- Uniformly random faults were slow to catch a store that skips catching up: the search took 18 s.
  The losing sequence has three steps in order, so it is now one of the faults, and it takes 1 s.
- One of the first 10,000 seeds lost a published map. A replica checked its records on starting but
  not its maps, so it counted as caught up with a corrupt copy, and then the other holder could
  fail. It now checks each map that the others do not hold as a majority. The seed did not replay,
  because the test network kept its connections in a set; the cause was read from the disks that
  the run left, and confirmed by a scripted test. All 10,000 seeds passed after that.
- Catching up one segment at a time took 19.6 s for 1.9 GiB. Four at a time took 6.9 s for 1.5 GiB.
- Readers retried every error, their own full disk included, and so would have held a shard for
  ever without serving it. They now fail.
