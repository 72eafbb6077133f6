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
| the map lends no link of a bundle that no prefix has met beside another | 0 |

The last is needed since two routers between one router and a loopback pass for parallel links. At first each class sent 12 flows there, to veto the other's link.
That cured this case, but not the same at hop 3, or between origins. On two generated maps the rule costs no branch recall.

Drawn networks of that kind showed three more blind spots, and all are closed:

- A prefix passed with any address of such a bundle. It now needs one that its tree has met.
- A small origin's inner hops were only sampled. Each prefix is now asked at all of them.
- A class's new tree inferred its way through the very router that its prefix was seen to avoid. Those steps are now measured.

Of 40 such networks 21 had wrong paths before. Of 30 new ones 3 still do.

## Test

`tests/planner/test_uplinks.py`.

## Cost

Up to one probe for each vantage and tree, and 48 for each block. None goes to a hot router.
