# What a probe costs in time

All figures are single runs in virtual time. This follows [What a dirty round waits for](what-a-dirty-round-waits-for.md). The aim, `internet` within twice the time of `plain`, **is still far off.**

## The measurement

`small` on `internet`, cut to 600 prefixes, seed 732. The guess was that optional work lacked a credit at slow routers. It has one: a learned limit raises a router's load, and steps stop at 90 or 180 s of it. The causes were others.

| what waited | why |
|---|---|
| The policed vantage, all round | Half of its probes were a census that any other could have made. It took 35 s to show, lost most replies meanwhile, and those traces went on from there. Searches followed its flows through the core, and it proved the links that they met. |
| Routers of 1 a second: up to four fifths of their replies went to proofs | One lost reply at the fast end raised the slow end's part from 5% to 35% of all repeats so far. So a proof that lacked 2 replies there asked for 52, in one wave. |
| One proof at a vantage's second hop, for 516 s | Only a few probes are unanswered at one address. Each kept its place while it queued for a slow router or vantage. |
| Checks that a vantage still hears | They chose among its first routers at random, slow ones too, and named none, so they took turns at their target. |
| The check of each finished tree | Every tree asked the same slow router whether it was still there. |

## What was built

- **A policed vantage gets only what no other can do.** What it had begun is void, as after an outage. It still walks to each tree, and is the last witness, since only it may pass a filter.
- **Beside a learned limit, a proof sends the repeats that take the least time.** The weight that it needs is as before.
- **A probe that queues for 4 s lends its place,** where some limit is at most 2 a second. With its slot it goes as one more, or waits again.
- Checks of a vantage avoid limited routers, and one answer from a slow router serves all trees that wait for it.

A round that learns no limit is the same, probe for probe (`plain` 901: 130 s and 39,931 probes).

## Results

The first two changes, each on a drawn network where it does most of the work. The others were not measured alone.

| drawn network | before | after |
|---|---|---|
| one of 6 vantages gets 3 replies a second; 240 targets, 143 s without that. Seconds on three seeds | 582, 880, 1,129 | 353, 441, 550 |
| a hub of 1 a second with 10 links, at 1% loss. Its replies to proofs | 192, 112, 123 | 83, 64, 95 |
| those rounds' seconds | 466, 302, 325 | 221, 208, 288 |
| with two links into that hub, four seeds | 594, 470, 975, 508 | 463, 301, 1,008, 337 |

New seeds of `small`, cut to 150 prefixes, 130 routers and 8 vantages:

| | seconds before | after | paths right before | after |
|---|---|---|---|---|
| `field` 911, 912, 913 | 720, 198, 502 | 378, 216, 345 | 98.4, 100, 98.5% | 97.8, 100, 98.7% |
| `internet` 921, 922, 923, each with a policer | 2,378, 816, 735 | 1,462, 863, 483 | 99.1, 99.6, 91.7% | 99.2, 98.4, 89.5% |

All had every link and last hop, and no false fact. `internet` missed the gate for drops before and after. Most wrong paths on seed 923 had `unknown` for a hop that is truly silent.

## On many seeds

Seeds 1101 to 1132 of that small size, with all the changes together. Eight `plain` rounds were the same, probe for probe, and no round had a false fact.

| | `internet` before | after | `field` before | after |
|---|--:|--:|--:|--:|
| median seconds | 1,426 | 1,132 | 339 | 281 |
| longest | 3,335 | 3,876 | 760 | **2,661** |
| rounds that were faster than before | | 23 | | 22 |
| missed the gate for paths; links; last hops | 4; 1; 0 | 4; 1; **3** | 4; 1; 0 | 3; 0; 0 |

Why three rounds missed the gate for last hops is unknown. The gain is smaller than the first few seeds suggested.

**Lending places made two `field` rounds eight times as long.** Probes that a router with a limit on Unreachables may refuse go one by one, since the first often shows that the others are free. With places lent, 780 probes of the sample were booked at that limit before the first had gone. If such probes keep their places, those rounds take 318 and 509 s for 1,802 and 2,661. With that change (dccc265e), the three `internet` rounds that had missed the gate for last hops each traced all 150 targets. That may be only a redraw: the other seeds did not run again.

## Tried, and not kept

**Trees that go on without a third of their walks** after 20 s, once some limit holds the round. On seed 732 the work began far sooner, but was 98% done after 1,100 s either way: one router of 1 a second gave 450 replies in both. One false limit would have switched it on in a full-size round. The drawn policer's figures above were taken with it.

## What is left

- A proof that begins before the limit is known loses 5 to 25 replies there, and a slow router in pieces goes on dropping. Those are most of its proofs' cost now.
- A policer's queue holds all that was asked before it showed, and a probe that will draw no reply takes a whole slot there.
- Reading one loop took 96 replies from a router of 1 a second.
- On seed 732 half of the round came after its last tree: checks, and repairs for routes that had changed meanwhile.
