# Spots piled up on one router, and a fault test was loosened for them

## Who found it

A second reader of changed tests, a model.

## How it showed

Once [spots](anycast-among-unicast.md) came, a census whose vantage dies drew 1,633 requests at one router of a chain, against the test's bound of 1,000.
The test was changed to count spots apart, so a flood of them would have passed.

## Cause

Each of 3,540 prefixes was asked at one of the last three hops before the last network, though the routers before those tell nearly as much.

## Fix

The test is as it was. A *corridor* is a run of routers that no other known way enters or leaves. Its routers take turns at that spot, 100 prefixes each,
nearest to the last network first. If one shows a stranger, the tree's other prefixes at hand are asked there too.

The busiest of those routers now gets 896 requests. The last hop and the router before it still get a spot for each prefix, until they are hot.

## Test

`tests/planner/test_hard_rounds.py`, and the corridor in `tests/planner/test_spots.py`. There a class of 25 with a detour early in the corridor
was missed on 6 of 6 runs before, and on none now.

## Cost

In a corridor that over 100 prefixes pass, a lone prefix with a detour of the same length is found only if its own turn falls on the detour.
Before, it was found only if the detour covered the entry. Jobs that afford a spot on every step are unchanged.
