# `path` lacked an origin that only the routing table had

## Who found it
An independent test against reports from the field.

## How it showed
With a plain list of targets and `--origins`, `asn` was null, though `as_path` ended with it.

## Cause
It read the target file's column alone.

## Fix
It asks `Announcements.of_targets`.

## Test
`test_a_targets_origin_may_come_from_the_routing_table` in `tests/maps/test_ases.py`.

## Cost
None.
