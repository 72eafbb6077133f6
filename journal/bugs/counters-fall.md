# A round's counters fell when a replica restarted

## Who found it

An independent tester of a deployed fleet under faults, a model.

## How it showed

`round_events_total` went from 1,396 to 943, which Prometheus takes for a reset.

## Cause

Each API process kept the highest counts in its own memory, and a shard's successor counts from zero.

## Fix

The leader records each shard's counts with its tally, and every replica reports only what was recorded.

## Test

`test_counters_are_those_recorded_so_that_no_restart_lowers_them` in `tests/coordinator/test_rounds.py`.

## Cost

`probes` and `counters` are up to a second older.
