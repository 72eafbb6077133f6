# A loopback hid that a prefix comes by another way

## Who found it

An independent tester of the fixes, a model.

## How it showed

- 30 prefixes go `core * m` and 3 go `core b m`, where `m` answers from its loopback. The 3 were given the silent hop, and `b` was missing.
- `core pe1 border edge1` and `core pe2 border edge2` are one origin's, and `border` answers from its loopback. Paths to `edge2` listed `pe1` too.

## Cause

No spot lay at a silent hop. And two routers before one loopback pass for parallel links: a step to one was taken as proof of a step
to the other, a tail's path was written through the base's, and steps from a tail's later grafts were never checked.

## Fix

Silent hops are spots. A spot expects only those of a few parallel links that its own tree has met, and a path is written through one
of those. A check of such a step asks both its ends. A tail's steps are checked again before it is written.

## Test

`tests/planner/test_shared_ways.py`, the two tests with a loopback.

## Cost

Two probes for each prefix and silent hop, in small jobs only.
