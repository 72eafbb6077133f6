# Nothing was traced when all origins lay behind one last hop

## Who found it

An independent tester of the fixes, a model.

## How it showed

16 prefixes of 8 origins hung on one router, which each vantage entered by its own link. All ended
`inconclusive`. With ICMP probes and targets that answer, this was new since the second opinion
came.

## Cause

Each view's end lay on its way to everything, as a filter's would, and no two addresses were known
to be one router's.

## Fix

When all views are set aside, an end still holds if a target answers right behind it. Or else, if no
path goes on after it: if the other vantages were stopped at their own routers, or if two vantages
each reach the other's address exactly where their own path ends.

Dark targets behind such a router stay `inconclusive` if it answers no probe to its own addresses.
Packets cannot tell it from a filter on each vantage's way.

## Test

`tests/planner/test_ends.py`: its last three tests.

## Cost

Up to 6 probes for each such router and vantage, and a few for each pair of addresses.
