# A killed fork server counted as its replica's failure

## Who found it

An independent checker of a fleet under load, a model.

## How it showed

The replica logged an error. Five such kills in a row made `hopfleet map` give up, though kills are not meant to
count.

## Cause

The replica ended with status 1, however its fork server had ended.

## Fix

If that was by a signal, the replica tidies up, logs a warning and ends as if it had been killed itself. An order to
a dead fork server gives `Died`, and no longer a broken pipe.

## Test

`test_a_killed_fork_server_is_no_failure_however_often` in `tests/fleet/test_mishaps.py`.

## Cost

None.
