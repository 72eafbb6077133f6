# A link that came or went was still lent, as part of a diamond

## How it showed

Under churn, paths mixed two states of the network. I had expected trees' checks to miss changes. But in 97 of 155 mixed paths on four rounds, the stray address had never answered toward the tree.
In 62 of those the planner had even noted it as displaced.

## Cause

The builder barred such a link only for trees with a step along its bundle. Others got it through a diamond.

## Fix

The index bars it once for all trees, and the reader lists it only where it has answered. By itself that took seed 11 from 96 mixed paths in 5,000 to 34.

These are `small` rounds of ce3eb32d in virtual time, with `--profile churn --set churn_routes=1 --set churn_links=0.1`, which is 50 times the profile.
Each was built again from the same results, with [the fix for reopened proofs](reopened-proof-changed-a-finished-tree.md) too.

| seed | mixed in 10,000, before | after |
|---|--:|--:|
| 3, tuned on | 40 | 40 |
| 11, tuned on | 162 | 56 |
| 12, tuned on | 65 | 20 |
| 13, tuned on | 13 | 13 |
| 42 | 2 | 2 |
| 43 | 102 | 0 |
| 46 | 4 | 3 |
| 41, 44, 45, 47, 48 | 0 | 0 |

Branch recall fell by 0.45 points on seed 3, and by under 0.1 elsewhere. Seeds 12 and 43 found only 98.9 and 98.8% of the links, before and after.

Before the fixes, eight rounds at 15 times the profile had 1 mixed path in 80,000. One `medium` round at the profile's own rate (seed 21) met 4 changes, had none, and passed every gate.

## What is left

- A link that fails with nothing in its place is not noted, and is lent to later trees. That mixes a path that has a second change: most of seed 11's.
- A tree's check is a sample, and can miss one vantage's old branch: seed 3's. Asking first about the routers that another has followed at the same vantage and hop should find it. That was not built.
- A link that a change brings into use beside others is lent to earlier trees.

## Test

`test_a_tree_is_not_lent_a_link_that_came_or_went` in `tests/maps/test_displacements.py`.
