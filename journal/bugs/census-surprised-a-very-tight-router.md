# The census surprised a very tight listed router

The project's own tests had a router of 1 a second drop up to 5 replies in a warm round.

## Cause
The census of a new origin expected that origin's last hop, at a chance of 0.2, and met the router. That the last map had it there counted for nothing.

## Fix
A doubtful probe pays a whole slot at a listed router of at most 10 a second that has answered toward its origin, and at its hop, in this round or the last.
An origin pays for 32 probes, and 3 more for each reply, so a large one does not wait for a router that serves two of its prefixes.

Filling in `toward` from the last map was not built. Its search costs the router a slot for each vantage and origin.

## Still open
The first probes toward an origin that no round has seen behind it, and a router whose replies never arrive. Every silence would have to go at the pace of the tightest listed router that has not been heard.

## Test
`tests/budget/test_second_rounds.py`. Seeds 3, 4, 6 and 7 dropped 1 to 4 replies, and now none.

## Cost
Those rounds drew 7,800 to 8,000 replies in their first 300 s, against 1,200 to 6,200. Cold rounds with two prefixes behind such a router end: in 300 s from 6 vantages, and 539 s from 24. All in virtual time.
