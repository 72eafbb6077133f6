# A standing reject route used up the grace of a later flap

## Who found it

A reader of the project's own records, a model.

## How it showed

With one target behind a reject route, a later flap of the link made other targets' probes `UNSENDABLE` at
once.

## Cause

The 3 s of grace were kept for each kind of error, and both give the same one.

## Fix

Each target has its own grace.

## Test

`tests/agent/test_prober.py::test_a_standing_reject_route_leaves_other_targets_their_grace`.

## Cost

Each unroutable target is tried for 3 s, where only the first was. The time that this adds to a round was not
measured.
