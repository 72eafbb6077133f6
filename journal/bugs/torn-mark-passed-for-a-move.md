# A power cut made all etcd members erase their logs

## Who found it

An independent tester of the core, a model.

## How it showed

After a power cut, one member's note of its own address was all zeros. The three formed a new cluster without a word, and the round's counters fell to 0.

## Cause

The note was rewritten at each start without a sync, and any other contents passed for a move.

## Fix

It is replaced atomically, and has a checksum. One that fails the check is no move. A learner's mark is synced too, and a move is logged.

## Test

`test_a_damaged_note_of_its_address_is_no_move` in `tests/control/test_hindered_restarts.py`.

## Cost

A few syncs at each start of etcd.
