# Where events are numbered and kept

## Problem
A monitor runs in a shard's process, which is replaced at every phase of a round and at every fault. Readers need ids that rise, and each event once.
The store had only logs that belong to a round, and are pruned with it.

## Options
Only the last was built. The others were ruled out by reading the code.

| option | why not |
|---|---|
| keys in the control store | it may be lost or restored at any time, `hopfleet map` wipes it on every start, and every process reads all of it ten times a second |
| a table of a shard's findings | the shard between rounds saves nothing, and a round's batches go when the next begins |
| a log that the monitor writes | the webhook would stop whenever the monitor restarts, workers would need the right to write it, and two monitors could never share it |
| **a log that the leader writes**, to which monitors report | chosen. Its cost: no reading while there is no leader |

## Not repeating an event
A successor finds the same failed link again, with other times and flows, so equal bytes cannot identify a repeat. Each event names a subject and its new state, and
is saved only if that differs from the last. That alone fails for a report with both a failure and its return whose acknowledgement is lost: each changes the state again.
So an event with the subject, state and time of a kept one is dropped too.

## Keeping it short
The store prunes whole logs, so events are a chain of logs, each beginning with a snapshot. The first design kept the present link's number in the replicas' marks. It loses events:
a deposed leader that has written the next snapshot can advance the number after its successor has appended to the old link. Now a successor fences every link up to the first empty one,
and always starts there. The seeded test then found that the old leader's late pruning could make the *new* one fail; it now moves on to the next link.

## The webhook
The queue is the log itself, and the position in it is one more record. Exactly once cannot be had: the leader may die between the receiver's answer and that record. Saving first would
lose the event instead. So at most one post is repeated for each failover, under the same `webhook-id`.
