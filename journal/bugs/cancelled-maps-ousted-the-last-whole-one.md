# Cancelled maps ousted the last whole one, and the monitor missed an outage

An independent test of the operator's tools found it, on real processes.

## How it showed
With `--keep-maps 2`, two rounds were cancelled after they had traced some targets. The only whole map was deleted, and the monitor went by a cancelled one, which lacked an origin that was then cut off.
Also, any cancelled round took the open reroutes out of `hopfleet_open_events`, though it had not mapped them.

## Cause
Pruning and the gauge took a cancelled map for a whole one. The monitor and `diff` do not.

## Fix
The last whole map before the latest takes the first of the `keep_maps` places. The gauge counts from the start of the map that the monitor goes by.

## Test
`test_cancelled_maps_never_oust_the_last_whole_one_before_the_latest` in `tests/coordinator/test_recovery.py`, and `test_a_reroute_counts_until_a_whole_round_has_mapped_it` in `tests/events/test_office.py`.

## Cost
No more disk. The oldest cancelled map goes one round sooner.
