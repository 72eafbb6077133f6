# A failed export destroyed the earlier one

## Who found it

An independent tester of the clients, a model.

## How it showed

Through a symbolic link, a failed export left an empty file. An `itdk` export that ran out of room left new
nodes beside old links.

## Cause

A link was written in place, like a device. Each ITDK file was renamed before the next was written.

## Fix

All files are written beside their real places, and renamed only when all are complete. Only descriptors,
devices and pipes are written in place.

## Test

`tests/api/test_one_map.py`: `test_a_failed_export_through_a_link_keeps_the_earlier_one` and
`test_itdk_files_are_replaced_together`.

## Cost

None.
