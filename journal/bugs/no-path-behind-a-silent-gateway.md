# A vantage with a silent gateway had no path within its own network

Found by an independent test of the questions.

## How it showed

One vantage of a small map had only `unknown` toward 39 prefixes, four hops away.

## Cause

A path leaves its base for a tail at an address that both have. These ways parted at the gateway, which has none.

## Fix

Such a vantage walks the tail from its start, and gets a head of its own in it.

## Test

`tests/planner/test_nameless_gateways.py`.

## Cost

One walk for each such vantage and tail.
