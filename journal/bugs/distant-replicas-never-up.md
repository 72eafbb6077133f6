# Distant replicas were never shown as up

## Who found it

An independent tester of the core, a model.

## How it showed

Replicas 260 ms apart stayed `catching up`, though rounds ran and were right. Up to 400 ms is supported.

## Cause

Each question about a replica's health read its own control member, with 0.5 s to do so. On a follower that takes two round trips or more.

## Fix

A replica reads its member all the time, allows four of the longest supported round trips, and answers from the last read.

## Test

`test_a_distant_replica_is_up` in `tests/fleet/test_changed_fleets.py`.

## Cost

Up to five more reads a second. A replica whose member hangs shows as `up` for up to 1.8 s more.
