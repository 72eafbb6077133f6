# A busy router passed for the last hop of a prefix that it dropped

## Cause
For most of a busy last hop's prefixes, the second vantage only looked past it. A path that ended at another router, and was no longer, drew the same silence.

## Fix
No second opinion is spared. Each prefix that its target does not settle has its last hop answer two vantages, and the rules for sparing are deleted.

On drawn networks a busy last hop now gives 2.07 to 2.2 replies a prefix, where the tests pinned under 1.2 and 1.5. The router before it gives that many fewer for dark prefixes. 20,000 prefixes behind one router need 15 minutes of its budget, for 9.

## An earlier fix, which was not enough
Toward a dark target it also asks the hop before. The first prefix with each answer there gets a whole second opinion. No router is spared for its first 128 prefixes, where it was 32.

If both last hops follow one router, only a probe that expires at the last hop tells them apart. So one reply for each prefix cannot cure that case.

That cost one probe for each spared dark prefix, which the router before answers. So that this does not become the hottest, the last hop is asked itself where it has less to do.

| rule for that | replies a prefix at the largest last hop |
|---|---|
| the calendar's loads, which pool whole families | 2.5 on the largest origin of `medium` 200301, 2.0 on `giant/7` 1 |
| the census's own counts | 1.9 and 1.9. The first took 247 s, against 219 |

Loads then decided while the last hop has under 90 s of them, and counts after that. On `giant/7`, 0.4 of the 1.9 came from a second vantage with paths of two lengths, whose hop before was often the last. All its lengths were then spared.

## Test
`test_a_busy_last_hop_stops_one_vantage_on_its_way_to_another`. Its three cases of one dark prefix failed where both last hops follow one router. A review of the project's records had listed that case.

## Later
Last hops of over 750 prefixes are [spared again](../last-hops/pooling-by-router.md), which brought this bug back for a few dark prefixes. So dark ends are no longer spared, at any size. Refusals and targets that answer still are.
A drawn last hop of 8,000 prefixes gives 2.07 replies a prefix, where it gave under 1.5, and its pin in `test_cohorts` went from 1.5 to 2.12.

No cheaper test exists. If both last hops follow one router, every probe but one that expires at that very hop draws the same from both. Letting the second vantage take the one reply only moves the error to it.
