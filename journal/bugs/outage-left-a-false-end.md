# An outage left paths that stopped short, in a map that was not partial

## Who found it

An independent tester of the core, a model.

## How it showed

For 25 s no probe got past hop 4 or 6 of 7. Some paths ended at that hop without an `unknown`. In one round 40 of 64 paths were cut, and `missing` was empty.

## Cause

The planner took the silence for an end, [as it still does](far-outage-is-not-waited-out.md). The builder withdrew such an end only if paths to three networks stopped at that
router, or if no part of the tree came near its last hop. Only the first kind counted toward `lost_paths`.

## Fix

The builder also withdraws an end at a router that is nobody's last hop, if one flow toward that tree was answered there and by another router a hop on (`maps/shortfalls.py`).
Per-packet branches do not count, nor flows toward members that loop or have another last hop: with those, 4 of 24 calm rounds lost a true end at an unconfirmed alias of the last hop.
Other flows' replies then often complete the path. Those of the tree that stay `unknown` count toward `lost_paths`, under its usual thresholds.

A false end stays if no flow was seen to pass it, or if it is at some target's last hop. To withdraw every end away from the last hop would also take those at
other anycast sites and before silent last hops.

## Test

`test_paths_that_an_outage_cut_end_unknown_and_the_map_says_so` and `test_a_false_end_gives_way_to_what_other_flows_met` in `tests/shard/test_deep_outages.py`.
All four cases failed before.

## Cost

No probes. A true end is withdrawn too where one branch leads straight to a silent last hop and another goes on. In three such drawn rounds the paths then took the longer branch, and were right.
