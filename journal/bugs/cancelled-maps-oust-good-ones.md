# Cancelled maps that traced nothing took the places of good ones

## Who found it

A model that read the code suspected it, and a developer of the coordinator, a model, reproduced it. So did an
independent tester of the operator's tools, a model.

## How it showed

With `keep_maps = 2`, two rounds that were cancelled at once, or in an outage, deleted the only good map. After a
cancel in an outage `map` exited 0, with an empty map in `--out`. The next round and a dry run also started from the
empty map, and so without the learned limits.

## Cause

Any cancelled map counted as a good one.

## Fix

A cancelled map that traced nothing is an outage's if it shows one: 16 probes without a reply, or a target that
ended `no_reply` or `no_vantage`. It then replaces no other.

One without such a sign still becomes the latest, since programs that cancel a round wait for just that. But pruning
counts it only where good maps leave room, and rounds learn from the last map that traced something.

A round that is cancelled before any agent has sent a probe looks the same whether it was short or its agents were
away. Its age was considered as a sign, but a pause or a late builder makes any round old.

## Test

`tests/fleet/test_hollow_maps.py`, `test_a_cancel_does_not_hide_an_outage` in `tests/maps/test_open_reasons.py`, and
`test_a_cancelled_map_that_traced_nothing_is_the_latest_but_ousts_no_other` in `tests/coordinator/test_recovery.py`.

## Cost

Up to `keep_maps` + 2 maps, of which two traced nothing.
