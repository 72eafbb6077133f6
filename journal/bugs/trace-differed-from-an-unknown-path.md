# A trace was "on another path" than one that the map did not know

## Who found it
An independent test of the questions, the API and the client.

## How it showed
After a cancelled round, 40 of 40 traces of an unchanged network were marked `path`.

## Cause
Only the listed `unknown` hops were excused, though the last one stands for all the rest.

## Fix
A hop differs only where the map says who is there. Any other makes the trace `unconfirmed`, as does a router that answers in a mapped silence.

## Test
`test_no_hop_differs_from_one_that_the_map_does_not_know` in `tests/api/test_traces.py`.

## Cost
None.
