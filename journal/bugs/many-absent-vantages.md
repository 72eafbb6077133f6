# A map that named many absent vantages crashed every leader

## Who found it

An independent tester of the result store, a model.

## How it showed

After a round with 1,000 absent vantages, each try to start the next one killed the leader's fork server.

## Cause

The whole state, with the manifest's list of names, was pickled into one datagram of which 64 KiB were read.
With 10,000 names it would not have fitted the control store either.

## Fix

An order travels over the child's own stream, and has no limit. The record holds a manifest with three of the
names, and the API reads the whole one from the result store.

## Test

`test_a_map_that_names_many_absent_vantages_is_followed_by_the_next` in `tests/fleet/test_ways_out.py`;
`tests/fleet/test_wedged_states.py`; and 10,000 names in `tests/coordinator/test_recovery.py`.

## Cost

Not measured.
