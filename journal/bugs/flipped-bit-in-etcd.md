# One flipped bit in one etcd member made readers go back

## Who found it

An independent tester of the result store, a model.

## How it showed

A member whose copy of the record was damaged kept round 1's record for good, so readers saw map 1 after map
2.

## Cause

etcd checks nothing that it reads, and each member judges a swap on its own copy.

## Fix

Each guard compares its member's keys with the others' at one revision, and rejoins on an empty directory if a
majority disagrees. The record carries a checksum, and readers check it against the result store.

## Test

`tests/control/test_decay.py`, and `test_a_record_with_any_bit_flipped_is_not_misread` in
`tests/coordinator/test_recovery.py`.

## Cost

Three small reads by each guard every 2 s. Not timed.
