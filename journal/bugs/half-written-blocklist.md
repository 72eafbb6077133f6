# A scheduled round started with a half-written blocklist

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

The blocklist was rewritten in place, and the writer stalled for 4 s while a round fell due. The
round probed a prefix that both the old and the new list blocked.

## Cause

Only a change during the read itself was noticed, and a round's start took any edit that every copy
had.

## Fix

A round's start lifts no block, so no stall of any length can lose one that is in force. It also
takes only files that have been left alone for 10 s. A writer that has rewritten every old entry and
then stalls for longer cannot be told from one that has finished; its new entries apply from the
next round or reload. A file lease would show an open writer, but only to the file's owner, which
the service's user seldom is.

## Test

`tests/coordinator/test_copies.py`: `test_only_a_reload_lifts_anything_and_says_so` and
`test_a_round_does_not_start_while_a_file_is_written`.

## Cost

A round starts up to 10 s later if its files were just edited.
