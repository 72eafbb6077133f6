# A drain of an unlisted router that gives no alias signal

## Who found it
`bench.drains`.

## How it shows
On ten new `small` networks (9601 to 9610, of five profiles), over the 100 busiest routers and 100 links of each and 2,000 pairs:

| of 308,267 stranded pairs | |
|---|--:|
| with a `seen` way round | 0, of 7,235 `seen` |
| with an `inferred` one | 63 |
| in no count | 557 |
| and others that are falsely stranded | 4,146 |

## Causes
The worst subjects of the last two kinds were read, on three of them.

- **In no count.** The router has a further address that nothing ties to the named one: no shared counter, no common source, and no common next hop.
- **Falsely stranded,** 404 of them because an address that may be the router's is no way round.
- Of the others, some lack a branch that no flow of their vantage took, or have one that the map cannot follow.
- Some are right. They cross a link's other direction, which the benchmark does not cut.

## Why packets cannot settle the first two
Two ingresses of one router, each with its own next hop, give the same replies as two routers. Two routers before one loopback give the same as one router with two links into it.
Only alias probes or the inventory tell these apart. The first case has no sign at all, and in the second the drain warns and names the address.

## Fix
The drain says so. `untied` names each drained router that is unlisted and gives no alias signal, as its other addresses are then unknown.
`sole_undecided` counts the stranded pairs whose only other branch is across an unconfirmed alias. They stay among the stranded: to miss a router that answers from two egresses is the worse mistake.
That covers the listed side of a diamond of egresses, which an independent test found falsely stranded: all 18 of its pairs are undecided.

## Tried and failed
Counting a pair with a branch that cannot be followed as "not looked for" moved 92 of 938 falsely stranded pairs there. Half of the truly stranded ones are there too, so it tells little.
[Earlier attempts](way-round-through-the-same-router.md) to tie more addresses doubled the falsely stranded pairs.

## Mended on the way
[Pairs' own ways](crossing-missed-a-pairs-own-way.md) were left out of exact counts. The benchmark now cuts the only wire between two routers whatever address answers behind it, which showed false ways round at [links into an egress](way-round-at-a-half-listed-router.md).

## Test
`test_a_stranding_that_rests_on_an_unconfirmed_alias_is_counted_apart` and `test_a_drain_says_of_which_routers_it_cannot_know_all_addresses` in `tests/maps/test_ways_round.py`.
`test_a_drain_is_right_without_alias_signals` asks for the true counts, and is expected to fail.
