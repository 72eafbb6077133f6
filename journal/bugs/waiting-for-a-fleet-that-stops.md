# `round cancel --wait` failed though the map was published

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

Against `hopfleet map`, it exited 1 with "the fleet has no leader" in 3 of 10 tries.

## Cause

`map` stops its fleet as soon as the map is delivered, often between two of the command's questions.

## Fix

With `--state`, the command looks at the state directory for the map too.

## Test

`tests/fleet/test_waiting.py`.

## Cost

None.
