# `watched` gave a last hop and a time that the pair never met

## Who found it

An independent tester of the clients, a model.

## How it showed

Behind a two-way balancer, 11 and 13 of 64 pairs were "measured in full" with the other branch's address and another prefix's
round-trip time. With unequal branches the length was wrong too. A path that ended in `?` after its last hop was not in doubt.

## Cause

All three came from the route's first flow, which is its tree's. Unknown hops were looked for only up to the pair's last hop.

## Fix

The address, time and length come from the pair's own replies. An unknown hop past the last one puts a path in doubt if
the pair met a new router there. If it only met the same ones by a longer branch, its trace is whole and keeps the prefix's ending.
`path` still lists all branches of a watched pair, so a hop with a branch that its flow did not take is `inferred` there.

## Test

`tests/maps/test_watched_endings.py`.

## Cost

A pair that nothing answered has no `last_hop`, where it had an inferred one.
