# An open event had no pairs once its map was pruned

## Who found it
An independent test of the API.

## How it showed
`trace --event` failed with "no longer kept".

## Cause
Only the event's own map was asked.

## Fix
The latest map stands in for it.

## Test
`test_an_event_has_pairs_after_its_map_is_pruned` in `tests/api/test_traces.py`.

## Cost
None. If that map lacks the link, only the event's example is given.
