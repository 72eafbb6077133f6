# A distant replica kept its shard, and gave its targets up

## Who found it

An independent tester of the core under faults, a model.

## How it showed

With 280 ms each way to one replica, its shard counted every agent as dead, and 56 of 120 targets ended as
`no_vantage`. An agent that had drawn its relay got no work from any shard.

## Cause

An agent more than 500 ms away gets no leases, and nothing asked whether it was the replica that was far.

## Fix

A replica that is over 400 ms from most others gives up its roles, and its relay offers no shard, if another
replica is fit. The round trip is the kernel's. Timing a call was written first, but a busy replica would then
pass for a distant one, and shed its agents onto the others.

## Test

`tests/coordinator/test_fitness.py`, `test_a_distant_replicas_relay_sends_agents_elsewhere` in
`tests/fleet/test_mishaps.py`, and `test_a_round_trip_is_the_networks_and_not_a_busy_peers` in
`tests/net/test_slow_peers.py`.

## Cost

Not measured.
