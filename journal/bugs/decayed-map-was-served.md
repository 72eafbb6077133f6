# A map that decayed on one replica was served

## Who found it
An independent test of disk faults.

## How it showed
After one bit flipped in each of three files, the API called a reached target dark, gave a false manifest and sent a damaged file, all with 200.

## Cause
Its caches took an unchanged inode, size and time for unchanged bytes.

## Fix
A file is checked whenever it is sent. The manifest must equal the published one. An open map is checked again before and after a question, once twenty times the last check's duration has passed.

## Test
`test_a_map_that_decays_while_it_is_served_is_refused` in `tests/api/test_server.py`.

## Cost
Up to a twentieth of a core, and a whole read of the index for the first question after a pause. Decay within that interval can still be served. Closing it would take a check of every block at each question, or the index in private memory.
