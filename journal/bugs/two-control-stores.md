# Changing `control` one replica at a time gave two leaders

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

With one replica on `embedded` and two on `etcd`, both sides led, and readers saw map 1 after map 2.

## Cause

Nothing compared which control store the replicas follow.

## Fix

A replica takes office on a store without a current record only if a majority follows the same kind of store.
`status` names the difference. An API without a record takes the latest map from the result store alone.

## Test

`test_a_replica_alone_on_another_control_store_does_not_lead` in `tests/fleet/test_ways_out.py`.

## Cost

Not measured.
