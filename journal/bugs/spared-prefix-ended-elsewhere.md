# A busy router passed for the last hop of a prefix that it dropped

## Cause
For most of a busy last hop's prefixes, the second vantage only looked past it. A path that ended at another router, and was no longer, drew the same silence.

## Fix
Toward a dark target it also asks the hop before. The first prefix with each answer there gets a whole second opinion. No router is spared for its first 128 prefixes, where it was 32.

If both last hops follow one router, only a probe that expires at the last hop tells them apart. So one reply for each prefix cannot cure that case.

## Cost
One probe for each spared dark prefix, which the router before answers. So that this does not become the hottest, the last hop is asked itself where it has less to do.

| rule for that | replies a prefix at the largest last hop |
|---|---|
| the calendar's loads, which pool whole families | 2.5 on the largest origin of `medium` 200301, 2.0 on `giant/7` 1 |
| the census's own counts | 1.9 and 1.9. The first took 247 s, against 219 |

Loads now decide while the last hop has under 90 s of them, and counts after that. On `giant/7`, 0.4 of the 1.9 came from a second vantage with paths of two lengths, whose hop before was often the last. All its lengths are now spared.

## Test
`test_a_busy_last_hop_stops_one_vantage_on_its_way_to_another`.
