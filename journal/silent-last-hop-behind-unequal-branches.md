# Paths to a silent last hop can lack the longer branch's end

## Who found it

A developer of the builder, a model, while trying drawn networks.

## How it showed

With branches of one and two routers before a silent last hop, one of eight seeds had 71% of its paths right. Some ended with `unknown`, and some just ended. f1495a2 does the same on that seed.

## Cause

Not found.

## Fix

None has been tried.

## Test

`tests/planner/test_silent_last_hops.py`, seed 2, an expected failure.

## Cost

None.
