# A small route change left paths that mixed old and new

## Who found it

The project's own records, of [the first fix](route-change-mixes-paths.md).

## How it showed

A change that moved under 0.5% of a shard's walks, lay on the way to one last hop, or came in the second pass left both ways in
the paths, as if they were branches.

## Cause

Only a sample of the walks toward trees was asked again, a few moved ones were tolerated, and the second pass was not checked.

## Fix

The flow that first met each interface is asked again too, the census's included, so a link that fails is always seen. One steady
change is enough to begin again. Every pass but the third is checked. Results count as outdated up to the check's last probe.

In a round of hours some route always changes, and three passes would not end before the next round is due. So if all passes would
take over an hour, the old threshold of 0.5% stands, and there is no third if they would take over three. Such rounds can still mix
paths, which an expected failure shows. Redoing only the blocks that moved was not built.

## Test

`tests/planner/test_rerouting.py`, the three tests of changes that are noticed.

## Cost

One probe for each interface in each shard. A short round with any route change takes two or three times as long.
