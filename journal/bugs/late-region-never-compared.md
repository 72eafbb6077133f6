# A region that came late got the wrong provider

Found by an independent test of agents' faults, on real processes.

## How it showed

Ten of 26 agents were paused for a round's first 30 s. Half of their paths went by the wrong provider, and the map was not partial.

## Cause

In a fleet of over 25, vantages that returned walked each tree, but compared no prefix with it.

## Fix

They compare a sample of each class, in proportion to their share of the fleet. If any prefix differs, the class is traced again by all.

## Test

`tests/shard/test_late_regions.py`.

## Cost

Up to 256 prefixes of each class are compared again. For one vantage of 600, that is one.
