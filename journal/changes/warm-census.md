# The census and classes from the last map, and the census's tail

## Problem

A block found its classes one after another, and targets without `asn` waited for the whole census. But the critical path mostly lay elsewhere:
on `medium` 200301, one loop took 373 of 536 s, and 288 other ends waited for it.

All figures are from virtual time, one run each, on seeds that I tuned on. Trees and the budget changed in the same hours.

## Classes

| design | verdict |
|---|---|
| each prefix is compared with its last class first | not built. A cold round asks every prefix at each known difference, and here no stranger would reveal those. Classes that have become alike would never merge |
| all last classes are spanned at once, and prefixes go the cold way | built. The tests are a cold round's by construction. A stranger tries its last class first |

That takes trees out of the chain, and saves hardly any probes: membership with its odd answers and suspects took 242,000 on `30k`, against 266,000 cold.

## Ends

A dark prefix needs 13 probes, and a full-size cold round spent about 16 on each prefix. So a forecast can save little, unless it counts as evidence.
Leaving the two nearest hops to the second look would save two, but each would then be silent once and not twice.

| change, by itself | effect |
|---|---|
| further vantages begin at their last distance | `small`: probes down and up fell from 8,200 to 5,300 |
| the window grows four times as fast on ends that come true | `medium`'s largest origin: 1,053 ends at 40 s, against 221 |
| loops go first | it exposed two faults, below |

## The tail

| chain | was | is |
|---|---|---|
| a second vantage or witness toward a loop | a whole reading each | a probe or two, if they meet its routers. That origin: 463 readings fell to about 170 |
| other ways into an unclear loop | four waves, after three opinions | those opinions count, and the rest go three at a time |
| sweeps, spared prefixes' second opinions, disputes | waited for the slowest loop | do not |
| inquiries | shared the descents' window, and waited 60 s when it shrank | have their own |
| a loop with a silent router, seen by a look back | passed for per-packet branches. Its vantage was shunned, and 7,211 of 8,442 prefixes got an inquiry | is read as a loop. Only a vantage's first ends can shun it |
| the quiet sweep | again after every late retrace | once for each end |

The routers of a loop are compared by the budget's identities, which are generous. So a witness that loops at another router of the same identity passes for agreeing.

| whole round | cold, before | warm, after |
|---|--:|--:|
| `30k` 1 | 419 s, 2.00M probes | 273 s, 1.62M, but one hub was overrun |
| of those, loops | 107,000 | 50,000 |
| `medium` 200301 | 536 s, 6.25M, one overrun | 395 s, 4.91M, every gate |
| `medium`'s largest origin | 327 s | 252 s; 391 before the tail was mended |

The largest origin of `meridian`, alone and warm, had 53,600 of 125,000 ends after 400 s. Its largest last hop gave 24 to 41 replies a second.

## Not done

- Without trees, a site's routers stay one family of the budget. So `bench.census` overstates a large origin's time.
- A loop is read as in a cold round, from the vantage that read it best. One with a silent router still takes up to 100 s.
- One loop of `medium` 200301 (AS4200000321) still takes 300 s, 180 of them in the calendar, and some 175 ends come only after 270 s. Its cause was not found.
  The hottest hub needs 240 s anyway.
- One per-packet balancer makes a vantage careful for its whole block: 30,000 more probes for 8,442 prefixes.
- A sweep of 2,000 probes takes 25 s, since its streams begin anew.
- Four targets took 83, 103 and 128 s. A dark end takes up to 29 s if a third opinion wins, and its tree waits for that.
- Nothing large could be deleted: over 40% of `30k`'s prefixes still get an inquiry, since most last hops are small.
