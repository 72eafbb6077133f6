# A round that no replica could build stopped the fleet for good

## Who found it

Three independent testers, all models.

## How it showed

After `round start` and `round cancel` the builder crashed every second for ever. No later round started, even
after a restart, and `status` showed no problem.

## Cause

The crash was the builder's own bug. But the leader repeated any failed chore without end, and no command led
out of the sealed phase.

## Fix

A chore gets three tries, and then the leader hands over. The record lists the replicas whose builders
crashed. Once that is every able replica and a majority, the builder is given the hop results alone. That map
traces nothing, so it never becomes the latest. If it crashes too, the round is set aside and pruning spares
its batches.

Only a crash counts: an exception that is no `OSError`, or a fatal signal, which `faulthandler` reports on the
child's line. A kill or a bad disk may pass, so those are tried without end, with `status` naming them, and
`round cancel` is the way out.

## Test

`tests/fleet/test_ways_out.py`: `test_a_round_that_no_replica_can_build_keeps_its_results_and_ends`.
`tests/fleet/test_wedged_states.py` starts from a state that 5ea5549 left so.
`tests/coordinator/test_children.py` has the segfault. `tests/fleet/test_mishaps.py` has the builder that hangs, and the cancel.

## Cost

Nothing in a round that builds. One that cannot takes nine tries on three replicas before it settles.
