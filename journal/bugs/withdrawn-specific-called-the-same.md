# A withdrawn prefix's path was called the same

## Who found it
An independent test of the questions, the API and the client.

## How it showed
A customer's /48 left the table, and its traffic followed the /32 to another site. `diff --pairs` and `history` said "same".

## Cause
Both took the longest match in the newest map, and looked that prefix up in the others.

## Fix
Each map gives its own longest match. Where they differ, the pair is `unconfirmed`, since the rounds probed different addresses. `history` shows both paths, and their targets.

## Test
`test_a_withdrawn_specific_prefix_is_not_the_same_as_its_cover` in `tests/maps/test_changed_pairs.py`.

## Cost
None.
