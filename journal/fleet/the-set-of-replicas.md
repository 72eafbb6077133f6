# The set of replicas is stored

## Problem
Each replica counted majorities from its own `fleet.toml`. One that was started with two more replicas gave both a seat in etcd, since a missing
seat passes for a member that died while it rejoined. Three of five voters then ran, `status` showed nothing, and stopping one for a backup took the fleet down.
The result store has the same weakness: a shorter list is a second fleet, and another order gives a replica its neighbour's incarnations.

## Options
None but the last was built.

| option | why not |
|---|---|
| the guard compares its file with etcd's seats | covers only etcd, and only the count: a seat that was never taken has no name |
| the list in the control store | the wrong file says how to reach and count that store, and it may be deleted at any time |
| the list in the store's marks | a backup would carry it, so there would be no way to grow. And the guard, another process, would not wait for it |
| a digest of the list in every TLS handshake | etcd's connections are not ours, and the operator would see only "cannot connect" |
| **a check before the supervisor starts anything** | |

## Design
`coordinator/roster.py`. The list lies beside the store. A replica without one believes any replica that has one. If none has, all must agree,
which a new fleet's stores need anyway. A majority is enough only if it has data, so that an upgrade or a restore waits for no dead machine,
while four newcomers of seven cannot outvote the fleet.

The hard case is a file with one replica on an empty disk, which has nobody to ask. So running replicas keep calling the others, and a lone founder listens for 2.5 s.

Hosts may change, so they are not stored. But a newcomer is refused while its name answers at the old address: the two would each make a majority with another replica.

A first version answered other calls with "unknown method" while it waited, and an operator's first command failed on that. It now says to try again.

## What is left
A lone founder while all others are down becomes a fleet of one. Nothing that it can read says otherwise. It [stops](../bugs/lone-replica-founded-a-second-fleet.md) once they return.

## Tests and cost
`tests/coordinator/test_roster.py` has six wrong lists on kept, empty and damaged disks. `tests/fleet/test_replica_set.py` has real etcd, and growth by a restore.
A fleet of one starts 2.5 s later, once.
