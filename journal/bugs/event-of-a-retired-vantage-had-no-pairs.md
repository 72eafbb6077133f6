# `trace --event` failed once the event's vantage had left

## Who found it
An independent test of the fixes to answers, by reading.

## How it showed
With the event's map pruned, the API answered "map 2 has no vantage", as if the question were wrong.

## Cause
The latest map stands in for a pruned one, and was asked for names that it need not have.

## Fix
What the map lacks touches no pair, and an example from a vantage that has left is not offered. The command says so if no pair is left.

## Test
`test_an_event_outlives_its_vantage_or_its_prefix` in `tests/api/test_traces.py`.

## Cost
None.
