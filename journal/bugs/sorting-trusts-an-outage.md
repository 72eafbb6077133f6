# Two steps take an outage's silences on trust

Later cured: see [results have a time](../changes/results-have-a-time.md).

## Who found it

The developer of the outage checks, a model, by reading.

## How it showed

With a prober that answers at once: while no probe gets past hop 2, the trials find none of three prefixes that take another provider.
A successor also sends none of the sampled flows again whose silences were the last thing that its predecessor saved. Neither has been shown in a whole round.

## Cause

`sorting._ask` probes without `Vantages.was_hearing`. Flows toward the prefix and toward the tree are then equally silent, which passes for agreement.
`sample._begun` reuses every saved result, judged or not.

## Fix

Both are mended in [the third attempt at far outages](far-outage-is-not-waited-out.md), where these tests pass, and went out with it. Sorting asks through `Tracer.ask` there.
The sample drops a saved silence if replies had come from as far before it, and none since. They change which probes are sent, and were not tested apart from that attempt.

## Test

`test_strangers_are_found_though_an_outage_is_on` in `tests/planner/test_sorting.py`, and `test_a_successor_asks_again_where_replies_had_just_stopped_coming` in `tests/planner/test_sample.py`. Both are expected failures.

## Cost

None so far.
