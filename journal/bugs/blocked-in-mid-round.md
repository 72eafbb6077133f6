# A block in mid-round gave a false reason, and took its neighbours' paths

## Who found it

Four independent testers, all models: of clients' records, of the store, of the budget and of the
operator's tools.

## How it showed

Targets that a reload blocked were published as `no_vantage`, in a `partial` map, and a live trace
to one blamed the agent. Worse, blocking the prefix that had drawn most probes left 174 of 354 paths
to prefixes that were never blocked `unknown`, in a map that was not `partial`.

## Cause

Only the dispatcher heard of the new blocklist. It failed each probe as it does for an absent agent.
The census went by the job that it began with, and a routing class went on being traced toward its
one leader.

## Fix

Trees, proofs and the tests of a vantage's hearing all lean on single targets, and each would have
needed a way to choose another. So a shard whose targets a reload blocks gives way to a successor,
as it does for a new vantage, before any of its probes has failed. The successor has the new job in
every part. It forgets the ends of blocked targets that no finished tree holds, so none leads a
tree. Flows no longer vary within a block of addresses that the new list touches. A live trace names
the blocklist.

A vantage that joins late is traced toward each finished tree's leader, so it lacked all 11 paths of
a tree whose leader had been blocked. The members of such a tree are now placed anew. The leaders of
its tails are not: a tree is named after its leader, so a second tree under that name would mix with
the saved rows of the first. The late vantage still lacks one path for each further last hop of that
class, and the map is then `partial`. A test that is expected to fail shows it.

## Test

`tests/shard/test_barring.py`, and `tests/fleet/test_blocked_in_mid_round.py` with real processes.

## Cost

Such a reload costs every shard a failover, and a finished tree whose leader it blocks is traced
again. The time was not measured.
