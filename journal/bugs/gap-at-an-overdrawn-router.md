# An overdrawn router made a false gap

## Who found it

`python -m bench.proving --profile rough`, once in four seeds.

## How it showed

A gap was published across an unlisted router of 10 replies a second.

## Cause

That round was not replayed. In those that [were read earlier](../paths/proving-links.md), the router was overdrawn for the two seconds of the proof, and never heard before that far end.

## Fix

When a shard's other work is done, it asks each of its gaps three more times, a second apart. A router that answers gets its two links proved, and the builder then doubts the gap.
A router that other shards still overdraw then can pass as before.

## Test

`test_a_router_that_was_overdrawn_all_through_a_proof_makes_no_gap` in `tests/planner/test_rare_ways.py`. It muted the router until that moment, and now does for just under the length of an outage: see [the second reading](../testing/second-reading-of-changed-tests.md#since-the-release-66c9476b).

## Cost

Three probes for each silent hop of a gap, and about 3 s at the end of a round that has one.
