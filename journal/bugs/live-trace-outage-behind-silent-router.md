# A live trace took an outage behind a silent router for the end

## Who found it

An independent tester of the clients, a model.

## How it showed

An uplink was dead for 8 s from the probe to a silent router on. The trace showed three hops and nine `*`, though the target answers.

## Cause

Only the first hop of each silence was asked again, and that one is truly silent.

## Fix

Every silent hop is asked again, once the vantage is known to hear.

## Test

`test_an_outage_behind_a_silent_router_is_no_end` in `tests/shard/test_live_paths.py`.

## Cost

Up to eight more probes for a trace to a dark target, sent at once.
