# etcd's temporary copy is not written back to a mended disk

## Who found it

An independent tester of the core's changes, a model.

## How it showed

One member [ran on a copy](longest-log-on-a-read-only-disk.md), as its disk was full. A second stopped, room was made, and a write was acknowledged. The third was then replaced on an empty disk, and the second came back. The write was gone. No result, map or counter was lost with it.

## Cause

The member stays on its copy while another is away, since it could not rejoin. The copy is deleted when its etcd stops.

## Fix

As soon as the disk takes writes, the guard stops etcd, moves the copy there and starts it again. It knows that this directory is current, so no
other member has to be present.

## Test

`test_a_mended_disk_is_brought_up_to_date_while_another_member_is_away` in `tests/control/test_hindered_restarts.py`.

## Cost

None.
