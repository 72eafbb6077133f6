# A trace that took a shorter branch was called changed

## Who found it
An independent test of live traces, on real processes.

## How it showed
A prefix had two last hops at different distances. 14 of 27 traces of an unchanged network were "with another end" or "on another path".

## Cause
Only the last listed hop counted as the path's end.

## Fix
A trace may also end where any branch of the pair does, or at a router that is known to end flows beside the last hop.

## Test
`test_a_trace_may_end_where_a_shorter_branch_does` in `tests/api/test_traces.py`.

## Cost
None.
