# Generations and homes

## Problem
A replica was known by its name and its place in a list, and a disk with a stored list was believed at once. So a replica that a restore had removed pruned the restored maps,
the old machine of a replaced one unseated the new, and a caller with a short list counted one replica twice.

## Options
| option | verdict |
|---|---|
| a counter that `restore` raises | Not built. Each machine restores alone, so a backup that is restored twice gives one number to two histories. And a backup restored on one replica of a running fleet would depose the other two |
| a digest of the backup and the list | Not built, for the same two reasons |
| **the restored replicas draw a new name, as a new fleet does** | The store already had such names, and already refuses other fleets, even those of the last release |
| a replica may start only where most files list it | Not built. A replacement must run before the others restart with the new file, or each restart would cost the quorum |
| **the latest start at a new address holds the name** | The others remember it, so the old machine is refused even while the new one is down |

## Design
`Marks.restored` moves the names to `former`. Such a disk joins a running generation if it is an old copy of it, or comes from the same backup. If it meets none, it founds one.
Writers say which generation they first heard from, so a shard that outlives a restore is fenced.

`coordinator/greetings.py` judges whether a replica is still of the set. One witness is enough to say that it was replaced, or that the fleet was restored without it.
A start waits for the others' answers only until they make a majority or have failed, so a lone replica still serves its errors.

## What is left
A replica of an earlier release does not ask before it takes a seat in etcd. A whole old majority that reaches none of the restored replicas runs on as a fleet of its own, until the cut heals.
That has no cure: to itself it is a majority whose minority is down, which must go on. Agents could carry the word across, but then a trial restore that one agent was pointed at would retire the true fleet.
