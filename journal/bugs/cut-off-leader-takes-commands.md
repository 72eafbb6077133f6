# A leader that was cut off still took commands

## Who found it

An independent tester of a deployed fleet under faults, a model.

## How it showed

`round pause` hung at the old leader, while the majority went on probing under a new one.

## Cause

A replica said that it led until it heard of a successor, which one that is cut off never does. The operator's
command went to the first that said so, and waited ten minutes.

## Fix

A replica leads only while its tenure has authority. The command line asks all replicas at once, and keeps
asking while it waits for an answer. A pause, a resume or a question then goes to the new leader. The leader
holds its lock only to write the record, so a pause waits behind no loader.

## Test

`test_a_leader_that_is_cut_off_takes_no_command` in `tests/fleet/test_cuts.py`.

## Cost

Not measured.
