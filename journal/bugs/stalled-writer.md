# A round started with the files of a writer that had stalled

## Who found it

A model that read the code suspected it, and a developer of the coordinator, a model, reproduced it.

## How it showed

A writer that kept a blocklist or the targets open for over 10 s had its first lines taken for the whole file.

## Cause

Only the time since the last write was looked at. See [the first fix](half-written-blocklist.md).

## Fix

A replica asks for a read lease on each file, which the kernel refuses while any process has it open for writing. A
round's start takes no edit from such a copy. A reload still vouches for it. The unit grants `CAP_LEASE`, since only
a file's owner may ask without it.

inotify needs no right, but knows nothing of a writer that began before the replica did. Neither sees a writer on
another machine, or one that closes the file between lines.

## Test

`test_nor_while_its_writer_stalls_for_however_long` in `tests/coordinator/test_copies.py`.

## Cost

A program that keeps a list open for good must run `reload` after it writes, or the next round waits.
