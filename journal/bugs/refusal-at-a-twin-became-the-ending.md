# A refusal of another address became the ending again

## Who found it
An independent test on networks of its own.

## How it showed
Two routers of a LAN permit its server and refuse the other addresses. 8 of 128 pairs ended `unreachable` at targets that answer everybody. A filter in mid-path did the same.

## Cause
The map guessed from the sender's place whether its refusal held for the target. [One guess](refused-neighbour-became-the-ending.md) was wrong for a vantage without a route, and [the next](vantage-without-a-route-reached-its-target.md) for any sender that leads on.

## Fix
The pair asks the target itself, unless the sender is the last hop. The guess is left for older maps, and for a probe that stays unanswered.

## Test
`tests/planner/test_refused_neighbours.py`. Both cases failed before.

## Cost
One probe for each such pair, and up to three if it is lost.
