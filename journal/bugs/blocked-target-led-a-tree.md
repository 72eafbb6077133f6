# A block during the census took other targets' paths

## Who found it

An independent tester of the core, a model.

## How it showed

A reload blocked every other one of 240 dark targets. 90 of 360 paths to the rest were `unknown`, and the map blamed all agents.

## Cause

The successor dropped a blocked target's saved end, but not its unconfirmed one. That became an end again without a probe, and
the target then led a tree that no probe could be sent toward.

## Fix

Both are dropped.

## Test

`test_a_block_during_the_census_costs_no_other_target_its_paths` in `tests/shard/test_barring.py`.

## Cost

None.
