# An agent that was away for 15 s lost most of its paths

## Who found it

An independent tester of the core, a model.

## How it showed

One of four agents was restarted while last hops were grafted, and was back long before the end. 42 of its 48 paths ended in
`unknown`, 7 of 64 links were missing, and its watched pairs were not measured. The map was not `partial`.

## Cause

The planner caught up only on vantages that had not joined a base tree, and the builder looked only there. Probes that were given
up in any later step left no trace. The sample dropped a pair whose vantage was away at that moment.

## Fix

The dispatcher puts each given-up probe's prefix and vantage on record, as `forgone`, and so does the tracer for a vantage that stays cut off.
The class is traced again from that vantage once it is back, by this shard or a successor. The builder names a vantage
whose record still stands. Sampled and watched pairs wait for their vantage.

## Test

`tests/shard/test_absences.py` takes the agent away at every stage. An earlier form of it failed in 29 of 56 cases without the fix.

## Cost

None without a fault. After one, each class that was hit is traced once more from that vantage. A shard keeps a few words for each tree.
