# A round waited for ever for vantages that had been removed

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

`map` was interrupted, and run again with one of its three vantages. It sent nothing, said nothing, and did not end.

## Cause

A round keeps removed vantages, as findings name them by position. With most of those that had served away, it waited as in an outage.

## Fix

The job says which vantages the inputs no longer name, in a deployed fleet too. Their absence is no outage, unless no agent is there at all.

## Test

`test_an_interrupted_map_does_not_wait_for_vantages_that_it_is_no_longer_given` in `tests/fleet/test_changed_fleets.py`.

## Cost

None. The map names the removed vantages as missing.
