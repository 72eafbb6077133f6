# A damaged map was served, and fetched, as if sound

## Who found it

An independent tester of the clients, a model.

## How it showed

One byte of an index changed after the server's first question, and a path came back with an address that no
router has. `fetch` delivered a damaged table with status 0.

## Cause

Mapped files were checked once. Files were handed out unchecked, and the client compared only sizes.

## Fix

Before and after each question the server compares its open files' inode, size and change time, and opens and
checks a changed map again. It checks a file before it sends it. Damage is a 503, so that a client tries
another replica. `fetch` checks the whole copy before it appears.

The test of pinning used a file of zeros in place of a table, which is now refused. It gives that map no
checksums; its assertions are unchanged.

No cure: maps of the first release have no checksums to check.

## Test

`tests/api/test_one_map.py`: `test_a_map_that_is_damaged_while_it_is_served_gives_no_answer` and
`test_a_download_is_sound_or_fails`.

## Cost

Not measured. A served file is read twice the first time, and a fetched one once more.
