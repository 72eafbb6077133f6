# A route change in mid-round mixed old and new paths

## Who found it

The project's own records.

## How it showed

With three core links failing, two `rough` rounds had 4.3% and 9.8% of paths that were right neither before nor
after.

## Cause

One probe a block looked for a change, at the last hop. Later walks inferred links that were gone, and the
builder listed both ways as branches.

## Fix

A shard asks up to 1,000 of its walks again at its end. If over 0.5% have moved, it traces everything once more
from an empty graph, and the new trees replace the old. The builder leaves the earlier results out of paths,
silences and the estimate. Mending single trees was not built: the graph, the stretches and the diamonds all
remember a dead link.

Those rounds now have 1.4% and 1.0% wrong. A smaller change, or one during the second pass, can still mix paths.

## Test

`tests/planner/test_rerouting.py`, also with a crash before and during the second pass.

## Cost

2,500 to 4,000 probes in every `small` round. The two rounds that began again took 684 s for 445 and 1,821 s for
827 in virtual time, with 384,000 probes for 200,000 and 407,000 for 222,000.
