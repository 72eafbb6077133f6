# A silence on one branch of several stayed unknown

## Who found it

A developer of the planner, a model, from the wrong paths of `small` `plain` 92002.

## How it showed

Two vantages had `unknown` at hop 3 in 28 trees, 1.3 points of paths. A silent router lay there on one of two branches.

## Cause

The check of a rivalled silence sent one flow from each vantage, or three in all. When those took the other branch, the silence stayed unmeasured.

## Fix

It sends up to 8. That lump is gone, but the round had as many unknown paths as before, in others.

## Test

`test_a_silence_on_one_of_several_branches_is_asked_for_until_it_is_met` in `tests/planner/test_rare_ways.py`.

## Cost

Up to 7 more replies for each vantage and tree, where a router answers in the silence's place. Not measured by itself.
