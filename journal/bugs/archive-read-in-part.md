# A damaged archive or dump was read in part

## Who found it

An independent tester of the clients, a model.

## How it showed

With one wrong byte early in the second stream of a bzip2 or xz file, the rest was ignored, and
blocked space was probed. The same went for appended text, a `.gz` of no bytes, and an MRT dump that
ended in zeros.

## Cause

Python's `bz2` and `lzma` readers take a stream that fails in its first read for trailing garbage.
The MRT reader skipped every record that it did not know, and twelve zeros are one.

## Fix

`inputs/archives.py` drives those two decompressors itself and passes on every error. An empty
archive, an unknown MRT record and a zero byte in text are refused. A file cut exactly between two
streams, or a gzip file whose later streams are all zeros, is valid in its format and cannot be told
from a whole one.

## Test

`tests/inputs/test_whole.py`: `test_a_damaged_archive_is_read_whole_or_refused` cuts and flips every
byte in all four formats; `test_a_file_that_ends_in_zeros_is_refused`.

## Cost

Not measured.
