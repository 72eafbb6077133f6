# A confirmed cancel or pause was forgotten

## Who found it

Independent testers of the result store and of the operator's tools, both models.

## How it showed

`map`, interrupted after a cancel, published the round as not cancelled. A pause ended with the loss of the
control store.

## Cause

Both were kept in the control store alone.

## Fix

Both take effect through the control store, and are confirmed only once a majority of the result store has
them. A pause names the run of `map` that took it, since a new run is an order to go on. A worker that starts
under an older record than the last pause holds still.

A tester of this fix noted, by reading, that a pause taken by an earlier release's leader in mid-upgrade would be
lifted by an older resume in the result store. Such a pause now stays.

## Test

`test_a_cancel_outlasts_the_map_command_and_a_pause_does_not` in `tests/fleet/test_ways_out.py`, and
`test_a_cancel_and_a_pause_outlast_the_control_store` in `tests/coordinator/test_recovery.py`.

`test_a_frozen_builder_loses_its_work` cancels while a majority is frozen. It now starts that command without
waiting for it, and asserts what it did before.

## Cost

Without a majority of the result store, both commands take effect but exit 1 after 10 s.
