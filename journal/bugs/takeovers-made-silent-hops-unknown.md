# Takeovers made true silent hops `unknown`

## Who found it
A developer, a model, who let the simulator's storms last for whole rounds and compared each map with a calm round's.

## How it showed
Seed 114 of `bench.simulated_faults`, with incidents for 250 s in place of 40: 89.3% of paths were right, against 100% without faults.
One silent router near the vantages was `unknown` in the rest. Nothing false was published.

## Cause
The map doubts a silence if the pair's own probe met it and that flow was answered no further on, since the probe may have been past the
path's end. A shard that is taken over leaves many such flows, and its successor draws others. Waiting 60 s for absent agents,
in place of 10, did not help.

## Fix
A probe is no dead end if the same vantage drew a Time Exceeded toward the same prefix at least 8 hops further on, by any flow.
Built again from the same results, that map has 97.4% of paths right and no false silent hop. 2.7% still have an `unknown` hop.

## Test
`tests/maps/test_paths.py::test_a_flow_that_was_broken_off_is_no_dead_end_if_another_went_far_beyond`

## Cost
One more binary search for each unanswered probe in the build. It was not timed.
