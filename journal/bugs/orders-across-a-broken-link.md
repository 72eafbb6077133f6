# With one link broken, a block could not be applied

## Who found it

An independent tester of the core, a model.

## How it showed

The input files were on c alone, and the link between c and the leader broke. The round went on, but
`round reload` said that c did not answer, so the space to be blocked went on being probed. On c's
machine, `round pause` said that the fleet had no leader.

## Cause

Only workers and `status` took detours. The loader, the leader's watch for a late replica's files and
the operator's commands all called directly.

## Fix

All three use `detours.Route`, and look for the way before their first call, since a command is not
sent twice. A replica passes a call on with its own certificate. So for an operator it passes on only
what operators may call, and only to replicas.

## Test

`tests/fleet/test_orders_across_cuts.py`, and `test_a_replica_lends_an_operator_no_rights` in
`tests/coordinator/test_detours.py`.

## Cost

One more round trip before each command and each look at a replica's files. That takes 2 s across a
broken link, and half a second for a replica that is down.
