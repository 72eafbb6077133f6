# One broken link between two replicas stopped the round

## Who found it

Two independent testers, both models.

## How it showed

With a shard's replica cut from the keeper's, and both still reaching the third, no probe left and `status`
showed no problem.

## Cause

A role is kept for as long as any etcd member answers its holder, and a failed call to the keeper was only
repeated.

## Fix

Calls to workers go by way of another replica when the direct way fails (`coordinator/detours.py`). Moving
roles was the other choice, but any role may land across the same cut again, and each move costs a recovery.

One detour is enough if every holder reaches a majority and is reached by one. Each replica checks both every
second, and gives up its roles if it fails three times while another passes (`coordinator/fitness.py`).
`status` names the link.

## Test

`tests/fleet/test_cuts.py` runs real processes in network namespaces through a whole cut, a one-way cut and a
single broken link. `tests/coordinator/test_detours.py` does the routing in virtual time.

## Cost

Each replica makes one write to the control store and a few small calls a second. On a detour a booking takes
two round trips. Not timed at full size.
