# A read-only disk ended a replica under etcd

## Who found it

An independent tester of the core, a model.

## How it showed

Some 10 s after its file system had turned read-only, `hopfleet coordinator` exited: "control c.control keeps failing".

## Cause

The supervisor excused a child's repeated failures only on a full disk.

## Fix

It also excuses them on a disk that is read-only or gives I/O errors. `map`, which has no other machine to go on, ends and names the disk.

## Test

The two tests of read-only disks in `tests/fleet/test_changed_fleets.py`.

## Cost

None.
