# A pause from before an upgrade was lost with the control store

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A fleet was paused, upgraded, and its first replica replaced. It sent 568 probes.

## Cause

Only pauses that this release had numbered were saved in the result store.

## Fix

A leader that takes office over a pause without a number gives that order again.

## Test

`test_a_pause_from_before_an_upgrade_outlasts_the_control_store` in `tests/fleet/test_changed_fleets.py`.

## Cost

None.
