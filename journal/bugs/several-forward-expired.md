# Two routers in a row that forward expired packets left paths unknown

## Who found it

An independent tester of odd networks, a model.

## How it showed

44 of 80 paths had `unknown` where a router answers.

## Cause

The router after them answers three hop limits, and quotes 0 for the first two. The planner asked
only one hop further, met another 0, and took it for a router that always quotes 0.

## Fix

It asks on for as long as that router quotes 0.

## Test

`tests/cases/test_odd_sources.py`: `test_routers_in_a_row_forward_expired_packets`.

## Cost

A probe for each further such router.
