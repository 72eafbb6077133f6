# What the census spends, and its longest waits

## Problem

At full size the census sent as many probes warm as cold, and one origin held a warm `medium` round for 300 s.

## Probes

From the two maps of [a full-size pair](../speed/a-full-size-pair.md), for 37,000 and 62,000 prefixes in a few files of each. The warm round was cancelled, so its figures are a little low.

| for each prefix | share of prefixes | cold | warm |
|---|--:|--:|--:|
| dark | 72% | 21.5 | 20.0 |
| of those, 3 or more hops past the end: the long look | | 8.0 | 7.6 |
| the two hops past the end, at least twice | | 4.6 | 4.7 |
| the last hop itself | | 1.8 | 1.8 |
| second opinions and witnesses | | 6.9 | 5.9 |
| loop | 3% | 83 | 35 |
| reached | 10% | 5.4 | 5.5 |
| refused | 15% | 5.2 | 4.9 |
| membership, for any | | 8.3 | 5.8 |

Dark prefixes take four fifths of the census's probes. Finding the end takes about one: a descent's silent probes are part of the long look anyway.
The rest shows that nothing lies past the end, which the last map cannot show. So the forecast has little to spare.

| option | would save, estimated | why it was not built |
|---|--:|---|
| a long look for a sample, or a third of it in each round | 7 to 10M | [a sample gave false last hops](../bugs/ends-before-silent-routers.md) |
| witnesses as the second opinions | 2 to 3M | cohorts are by vantage, so more prefixes would need an inquiry |
| fewer places in membership | up to 5M | paths at full size were just at 97% |

The census and membership drew about 5,000 and 4,000 of the 131,000 replies of a full-size round's hottest hub. So they cost CPU, and little time.

## Waits

Virtual time, one run each, with one origin's prefixes as the whole job. These are the cases that I tuned on.

The origin of `medium` 200301 (AS4200000321) has per-packet branches of two lengths before its last hops. Its 29 looping prefixes were each read from several vantages,
and each reading sent 16 probes a hop toward the loop's routers, again for every candidate. All of those queue at the same few routers.

| change | effect |
|---|---|
| prefixes share the probes toward a loop's routers, and one search for another way in. An end that has outlasted an outage and is found again does not wait again | together: 335 to 282 s cold, and 48,400 to 42,700 probes of the census. Warm takes 208 s. Twenty prefixes in one drawn loop: 5,925 to 3,969 probes |
| further opinions on a loop are never brief, since a brief one takes the loop's silent router for the end | none there. AS4200000232 of `30k` 1: 212 to 234 s, with the first change. Dropped |

What is left:

- Four targets take 96 to 122 s. An end takes up to 28 s, and spanning 10 to 35. The closing checks take up to 36 s.
- A loop with a silent router takes 20 to 30 s for each vantage that reads it, and vantages read it in turn.
- A last sweep of 1,100 probes took 22 s, mostly in the calendar.

## A stop in the last hop's own /48

It was `agreed`, though one vantage ended elsewhere and nothing ordered the two. Now any other end disputes a last hop behind which no target answers.
Right last hops with a second end that no alias ties to them pay for that: `disputed` rose from 1.2 to 2.9%, 0.2 to 4.2% and 1.4 to 4.0% of the prefixes of three maps.

## Memory

One shard with 100 vantages and 20,000 prefixes held 440 MB in mid-round and 99 MB at its end, with hardly any dead cycles. So open blocks and their probes take most of it. Nothing was changed.
