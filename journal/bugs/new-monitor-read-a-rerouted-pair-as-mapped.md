# A new monitor read a rerouted pair as mapped

An independent test of the operator's tools found it, on real processes.

## How it showed
After a shard's restart, 2 or 3 of 12 rerouted watched pairs had `pair_path_changed` 0 for up to 30 s, which resolves the sample alert.

## Cause
A pair's first reading waited only for its first and last sentinels. The hops between might not have been asked yet.

## Fix
It waits for all of them, and comes as soon as they have answered. The rule that sent the first one early is gone.
As before, after two minutes the last one is enough, since very many pairs at one router can hold the others up.

## Test
`test_a_new_monitor_reads_no_pair_as_mapped_before_it_has_asked_every_hop` in `tests/monitor/test_sentinels.py`.

## Cost
An unchanged pair's first reading comes near the end of the monitor's first minute, instead of at any time in it.
