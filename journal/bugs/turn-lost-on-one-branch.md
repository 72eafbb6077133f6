# A block's turn is often lost on a router that cannot use it

## Who found it

The panel: `operators` 77106 went from 453 to over 1,400 s. A developer of the budget, a model, found one cause.

## How it showed

For ten minutes, three or four unlisted routers of one operator each had hundreds of probes waiting, and each gave 6 to 8 replies a second.
One of them held the block's turn, with an allowance of over 60.

## Cause

[The rule for hubs](hub-with-several-counters.md) gives all that lies beyond 15 a second to the identity with the longest queue. But a probe toward a balancer is
booked at several of its branches, so it goes at the pace of those without the turn. And a chance of a quarter already pays a whole slot.

## Fix

None. The attempt divided the 35 a second that one identity may gain by the lengths of the queues, which leaves the bound on any set of pieces as it is.
It helped on the seed that it was made for, and not on fresh ones. First rounds of `small` with two shards, in virtual time, one run each:

| network | seconds, as it is | divided | without any turns |
|---|--:|--:|--:|
| `operators` 77106 | 1,545 | 1,115 | 920 |
| `plain` 93004 | 324 | 296 | |
| `plain` 60101 | 352 | 335 | |
| `plain` 60102 | 328 | 340 | |
| `narrow` 60101 | 313 | 307 | |
| `narrow` 60102 | 444 | 646 | |
| `crowded` 60101 | 564 | 764 | |

No router was overrun. Its other draws also put one test of engineered prefixes just under its limit. It was dropped.

Letting identities go side by side where a link joins them was not built. Identities merge on little evidence, so one can hold both a piece of a hub and
a neighbour of it. A link then proves nothing.

## Test

None.

## Cost

A busy unlisted core router gives 9 to 15 replies a second in a full-size round. The hottest had 54,000 requests in an earlier one, which is up to 100 minutes.
