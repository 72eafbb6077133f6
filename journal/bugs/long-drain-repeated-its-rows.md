# A long drain repeated its rows during an upgrade

## Who found it
A review of the client.

## How it showed
The drain route of 0.4.0 has no `offset`, and ignores it. A newer client that wanted over 10,000 rows got the first page again and again, and listed them all.

## Cause
The client believed that each page followed the last.

## Fix
A page that begins as the first did is an error, for every kind of list.

## Test
`test_a_server_that_ignores_the_offset_is_not_believed` in `tests/api/test_equal_answers.py`.

## Cost
None.
