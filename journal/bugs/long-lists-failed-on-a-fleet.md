# `--limit` above 10,000 failed on a fleet

## Who found it
An independent test of the questions, the API and the client.

## How it showed
`unfinished --api URL --limit 11000` exited 2, where `--map` listed all.

## Cause
The client passed the limit on, and asked for no further page.

## Fix
It pins the map and joins the pages of every list (`api/paging.py`). `drain` takes an `offset`, and `diff` a `moved_offset` for the lists within causes.

## Test
`test_long_lists_are_fetched_in_pages` in `tests/api/test_equal_answers.py`.

## Cost
None.
