# Packet Too Big probes went on after a reload had turned them off

## Who found it

An independent tester of the core, a model.

## How it showed

They left up to 12.8 s after the command had returned, where 4 s are promised.

## Cause

A probe that had its claim in the queue was checked again against the blocklist when its slot came, but not against the barred methods.

## Fix

One check serves both places.

## Test

`test_packet_too_big_that_waits_for_its_slot_is_withheld_by_a_reload` in `tests/shard/test_barring.py`.

## Cost

None.
