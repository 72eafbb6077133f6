# A live trace's quick end was not the last hop

## Who found it
[A comparison](../changes/provisional-ends.md) with thorough traces.

## How it showed
3 of 95 provisional last hops differed on `field`.

## Cause
Two silent hops ended any trace.

## Fix
A quick end stands only where the map has the pair's dark end. Any other is traced again thoroughly, and stays `provisional` only if that fails. The 95 traces were not repeated.

## Test
`test_an_early_end_stands_only_where_the_map_bears_it_out` in `tests/api/test_traces.py`.

## Cost
Such a trace, and any into silence before the first map, takes a thorough trace's time on top of 5 s.
