# Small maps miss links that only one or two vantages cross

Known from our own rounds. Partly fixed, and still open. All figures are from single runs in virtual time.

| `operators` seed | links | most of those missed | who crosses the pair of routers that was examined |
|---|--:|---|---|
| 114 | 1,491 of 1,513 | 18 in the core, most of them one bundle | two vantages, toward one engineered route of 16 prefixes |
| 502, with 1,000 prefixes | 1,022 of 1,039 | 16 inside one origin | one vantage, whose gateway is in that origin, toward 13 prefixes |

A small map has so few links that one such place is over 1% of them. [Links](../paths/links.md#small-maps) has the earlier attempts.

## Causes and fixes

**A reply's price was relative to the hottest router's load,** however small that was. So no search looked for a branch beside a core. A search now pays by the load itself, until that is 180 s.
A drawn network with 14 bundles that one pair each crosses went from 62% of its links to 100, 99.5, 100 and 95.9% on four seeds. With 90 s, the first had 91.7%.
Only short rounds gain by this: beside the busiest routers of a long one, searches are as sparing as before. So they are on a tight budget, where the further probes took a fault test past its limit.

**Each flow that was aimed at a rare router went to a new address.** Many balancers hash only addresses, so such flows now reuse those that have got there.

## What failed

Seed 114's bundle takes 1 in 390 of two vantages' flows, behind three balancers.

| `operators` 114 | links | hot load | seconds |
|---|--:|--:|--:|
| before | 98.88% | 4,743 | 285 |
| the price by load, and the closing proofs | 98.55% | 8,957 | 433 |
| and five times the patience with rare routers; not kept | 98.81% | 9,036 | 469 |
| the price by a load of 90 s, and addresses reused | 98.55% | 5,198 | 324 |

The third found one link of the bundle. The last never met the router before it. Seed 502 was not run again.

## Test

The three tests of bundles in `tests/planner/test_links.py`. The last is expected to fail.

## Cost

The second row: a small round's hot load about doubles, and it can take half as long again.

## Whether the harder search pays

It was measured again on six new networks of 8 vantages and 300 prefixes, once each way, in virtual time. It stays: it found links on two, and lost none.

| network | links with it, % | without | hot load with it | without | seconds with it | without |
|---|--:|--:|--:|--:|--:|--:|
| `operators` 84001 | 100 | 100 | 2,144 | 2,008 | 180 | 167 |
| `operators` 84002 | 100 | 100 | 1,965 | 1,781 | 138 | 148 |
| `operators` 84003 | 99.72 | 99.44 | 2,508 | 1,814 | 192 | 198 |
| `narrow` 84001 | 100 | 100 | 2,315 | 1,965 | 220 | 199 |
| `narrow` 84002 | 100 | 100 | 3,781 | 3,532 | 216 | 190 |
| `narrow` 84003 | 100 | 99.37 | 2,882 | 2,326 | 244 | 163 |

It sent 5 to 10% more probes. Paths were better on five, by up to 2.5 points, and 0.5 worse on one.

## Reused addresses hide a bundle (open)

`operators` 920213 lacked 14 of a bundle's 16 links. The router before it hashes only addresses too, so the search's reused ones each took one link again and again, and counted toward its stopping point.
`test_so_they_are_where_balancers_hash_only_addresses` draws that, and is expected to fail.

The commit "Count a reused address only where a router may send it another way" mends the drawn case, and the next one takes it back. Five reused flows were a trial. Later ones were sent and counted
only if one address had gone two ways there, or two addresses had shown only one link. The drawn cases then took 2,100 to 4,600 probes, from 500 to 2,200.

These are means of `small` rounds on the new seeds 952000 to 952031 and 952100 to 952131, once each way, without it and with it. Three rounds without it ran out of wall time, and are left out.

| kind | rounds | links, % | missed a gate | seconds | probes, thousands |
|---|---|---|---|---|---|
| 150 agents | 31, 32 | 99.82, 99.80 | 0, 0 | 196, 197 | 278, 279 |
| `operators` | 22, 24 | 99.68, 99.78 | 1, 0 | 286, 305 | 316, 323 |
| `plain` | 8, 8 | 99.73, 99.91 | 0, 0 | 189, 213 | 245, 245 |

Seed 920213 itself still missed the gate with an earlier form of it: on the redrawn flows, the fork before that router was not found.

It was taken back since `test_a_successor_finds_the_same_links_and_repeats_little` then lost one last hop of 600 in two of its three cases, and there was no time to mend that.
In the one that was read, a loop through a silent router beside two vantages' gateway ended `ambiguous`. That seems to be a fault of the census, which any redraw may show.
