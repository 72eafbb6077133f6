# The Atlas export gave a Packet Too Big as a further hop

## Who found it

An independent tester of the clients, a model.

## How it showed

A router that called a probe too big stood at two hops in a row, with nothing to tell the error from a Time Exceeded.

## Cause

Only Unreachables got an `err`.

## Fix

It gets the `err` `F`, which is traceroute's mark for it. Atlas itself gives the `mtu`, but a map does not keep that.

## Test

`test_atlas_gives_a_packet_too_big_as_an_error_and_not_as_a_further_hop` in `tests/maps/test_export.py`.

## Cost

None.
