# A warm round hunted for a vanished link until a lost reply faked it

## Who found it

An independent tester of the map's truth, a model.

## How it showed

When the first of two silent routers began to answer, 8 to 13 of 24 sites kept their gap of 2 under 1% loss. A
wire that was gone stayed in `links.parquet` behind a per-packet balancer.

## Cause

One sighting renewed a link of the last map, and a link that was not met got up to 48 more flows. One lost reply
among them passed for the silence.

## Fix

Every link needs its whole proof in every round. The warm shortcut is deleted; see [the stale
paths](warm-round-keeps-old-paths.md).

## Test

`tests/planner/test_stale_maps.py::test_a_router_that_begins_to_answer_leaves_no_gap_despite_loss`.

## Cost

That of the stale paths.
