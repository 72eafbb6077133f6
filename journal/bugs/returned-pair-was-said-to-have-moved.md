# A pair that its round had not finished was said to have moved

An independent test of the clients and connectors found it, by reading.

## How it showed
A watched pair was cut off or blocked during a round. Once it got through again, by its old way, `pair_path_changed` was 1 until the next map.

## Cause
Routers past the end of the round's trace counted as a change of path.

## Fix
Only another router at a mapped hop does. The reading still has the whole way.

## Test
`test_a_pair_that_goes_on_where_its_round_stopped_has_not_left_its_path` in `tests/monitor/test_origins.py`.

## Cost
None.
