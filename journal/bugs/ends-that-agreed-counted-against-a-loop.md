# Ends that agreed with a loop's probes counted against them

## Who found it
The test of a successor's links, after other fixes had redrawn its flows.

## How it showed
In `a * c * c`, probes toward `a` and `c` found both on one router. Thirty other prefixes ended at `c`, at the very distance of `a`. The target was `inconclusive`.

## Cause
Sixteen ends at `c` made it a new router, at whatever distance they lay.

## Fix
Where the probes point to one router, ends at the distance of `a` no longer count for that. It costs no probes.

## Test
`test_many_ends_as_far_away_as_the_router_before_a_loop_bear_out_the_way_back`, and the unchanged test that found it.
