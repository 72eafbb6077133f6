# A replica with a read-only or hanging disk kept its roles

## Who found it

Independent testers of the result store and of the core under faults, both models.

## How it showed

A leader without inodes, or with a read-only disk, never published its round. A follower whose disk hung was
dealt a shard, and held it for good.

## Cause

Only free bytes were looked at. A worker's tenure is renewed from a thread that touches no disk.

## Fix

Each replica tries a write every second. After three failures or timeouts it gives up its roles, if another
replica is fit. A worker also ends by itself once another replica has reported itself fit twenty times and its
own has not, since a replica may hang too hard to act. Reading fails on any error of the local disk, not only
on a full one.

## Test

`test_a_leader_whose_disk_turns_read_only_hands_over` in `tests/fleet/test_ways_out.py`, and
`tests/coordinator/test_mandate.py`.

## Cost

Not measured.
