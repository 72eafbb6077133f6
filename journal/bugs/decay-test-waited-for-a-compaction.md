# The test of a flipped bit spent its patience on waiting for a compaction

## Who found it

A developer, a model, who ran the tests on real time over and over.

## How it showed

`test_a_member_whose_copy_differs_is_replaced` took 65 to 69 s of the 90 that it may wait. On a starved machine it failed 1 run of 8.

## Cause

The test. etcd went on answering with the sound value until its next write, and the test made none. So the damage showed only at etcd's first
compaction, after a minute. A fleet writes several times a second.

## Fix

The test writes another key while it waits. Its assertion and its limit are as they were.

## Test

`tests/control/test_decay.py`, which now takes 7 to 11 s on the same machine.

## Cost

None.
