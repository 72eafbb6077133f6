# Live traces to a dead address all timed out together

## Who found it
A developer, a model, measuring what a change to [the guard for neighbour discovery](host-went-down-after-answering.md) cost.

## How it showed
24 or 48 vantages traced one dead address through unlisted routers, two of them silent. No trace ended in time. Of 18, all did.

## Cause
Any unlisted address may be the last hop's, so all those traces share three places, and each silence keeps one for 3.3 s. They were served in turn, so all were half done at the timeout.

## Fix
The oldest trace goes first. Traces that ended, in virtual time:

| at once | 12 | 18 | 20 | 24 | 48 |
|---|--:|--:|--:|--:|--:|
| before | 12 | 18 | 12 | 0 | 0 |
| after | 12 | 16 | 15 | 16 | 15 |

## Open
The others still fail, and say so. More places would let the last hop refuse more than its burst at once.

## Test
`tests/budget/test_hosts_going_down.py`. The case that asks for all 24 is expected to fail.

## Cost
The youngest traces end later: 12 took 85 s for 76, and two of 18 now fail. Traces to dark and live addresses took as long as before, from 48 and 96 vantages.
