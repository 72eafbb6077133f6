# Prefixes that differed only at hop 2 got one path

Found by an independent test of maps' claims, on real processes.

## How it showed

Each gateway sent every other prefix of an origin by a second uplink, and the next router answered from its loopback. Half of all paths were wrong, and 8 of 20 links missing.

## Cause

The first two hops were taken to lie on a vantage's way to everything, so no prefix was compared there.

## Fix

It took three steps.

| change | wrong of 160 paths |
|---|--:|
| none | 80 |
| each block's prefixes get 48 comparisons at hop 2 | 40 |
| each tree measures hop 2 from every vantage, where its walk inferred it | 40 to 60 |
| where classes differ there, each sends 12 flows over each such gateway | 0, in three runs |

The last is needed since two routers between the same gateway and loopback pass for parallel links, which the map lends to both classes unless enough flows keep off one.

## Test

`tests/planner/test_uplinks.py`.

## Cost

Up to one probe for each vantage and tree, and 48 for each block. None goes to a hot router.
