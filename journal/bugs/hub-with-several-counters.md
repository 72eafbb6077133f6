# A hub whose counter seemed to be three had three shares

## Who found it

The panel, at 33c6c74: `plain` 88101 with two shards. A developer of the budget, a model, found the cause.

## How it showed

An unlisted hub of 41 interfaces with a shared counter was asked 109 times in a second. Later code drew other flows and passed.
At 2330f6c, 9 of 17 fresh first rounds of `plain`, `crowded`, `operators` and `narrow` had a peak above 62, where the share is 50.
The highest were 93, 83, 78 and 76. In each, proofs asked several pieces of one unlisted router at once.

## Cause

Alias probes had tied the hub's addresses into three groups. A counter that also runs by a clock can give one id twice in the
emulator, when two requests pass each other, and that parts two groups for good. All four split counters that were looked at were of that
kind. A real router with a counter for each line card would look the same. The budget took two counters for two routers, and
gave each its whole share after a few hundred replies.

Hubs without a signal came near too: in three busy pieces of 20 to 30 a second, or in 14 young ones of 8.

## Fix

Two rules that need no evidence but addresses. Of the unlisted identities in mid-path that have a /48 in common, one at a time
goes beyond 15 a second. And the young identities of a /48 share a rate: 30 a second up to 100 replies each, and 50 up to 300.
The first rule alone left a peak of 82. With 50 a second up to 100 replies and no more, fresh seeds reached 74 and 98.

Pieces whose addresses have no block in common, or that lie in a block of many hundred addresses, are still bounded only by
their allowances. That is the known issue of [a hub that nothing gives away](unlisted-hub-in-pieces.md).

At first only a router that the planner named got a turn. Borders that refuse probes meant for others never did, and
`test_only_the_listed_address_is_routed` ran out of time. Any queue counts now.

The resolver still parts two counters that gave one id. [That rule](false-aliases-from-counters.md) removed the last 21 false aliases of counters that run side by side, and a true counter repeats no id however its requests are reordered.
A split costs only aliases, as the budget no longer relies on them. Of 13 later first rounds of those four profiles, none overran a router, and the highest peaks were 64 and 59.

## Test

`tests/budget/test_pieces.py`. Five of its six cases failed before.

## Cost

Twelve first rounds of `small` with two shards, in virtual time: the highest peaks were 75, 75 and 61. The two of 75 were on `crowded`.
`plain` 88101 had 46, and `operators` 91002 had 54 for 83. Four of the twelve seeds were used in choosing the rates.

The first five rows compare one version of the planner, with the first rule and a young rate of 50. The others compare that with the final rates. One run each.

| network | seconds before | after |
|---|--:|--:|
| `plain` 91002 | 191 | 253 |
| `plain` 91004 | 482 | 576 |
| `operators` 91001 | 452 | 578 |
| `operators` 91002 | 332 | 333 |
| `narrow` 91003 | 214 | 242 |
| `plain` 88101 | 325 | 317 |
| `plain` 93001 | 314 | 326 |
| `operators` 93001 | 331 | 365 |
| `crowded` 93001 | 510 | 493 |

No larger round was run. Unlisted core routers of one operator now take turns, so a full-size round may slow more.
