# A live trace ended early, showed false silence, and never said `reached`

## Who found it

An independent tester of the clients, a model.

## How it showed

Each with status 0: three routers that answer from `fe80::1` ended a trace as a loop; a router behind a 0.6 s
hop, or an Address Unreachable after 3 s, was `*`; five silent routers ended it; and over UDP the target's own
answer was `unreachable` in JSON.

## Cause

The live trace had rules of its own, all looser than a round's. It waited about 0.25 s for each try.

## Fix

Each try waits as long as neighbour discovery takes, nine silent hops end a trace as in a round, and only a
step with an address that names one router can show a loop. Hops past a silent one are asked side by side, so that the long waits overlap and a trace still fits its minute. The target's Port
Unreachable is `reached`, as in a map.

Two tries for all nine last hops did not fit the minute at 2 replies a second, so only the first of them gets a second.

## Test

`tests/shard/test_live_paths.py`, and `tests/api/test_client.py::test_a_live_trace_that_arrives_says_reached`.

## Cost

A trace that ends in silence waits 11 s for its last hops by construction, where it waited under 3. A program
that looked for `unreachable` from the target must look for `reached`.
