# Exports dropped a link across a silent hop

## Who found it

An independent tester of the clients, a model.

## How it showed

If its two ends were also adjacent, `graphml`, `itdk` and `router` lacked it.

## Cause

`Map.physical_links` kept one row for each near router and far address, whatever the gap.

## Fix

It keeps each proved gap.

## Test

`tests/maps/test_gap_edges.py`, which failed before.

## Cost

None.
