# Showing each router's load

## The problem

On Linux routers that dropped a third of their errors, the page showed "33 / 100". Only replies were counted, and only during a round.
Without an emulator, nobody could check the budget.

## Whom a silence is charged to

The builder counts from the saved results, which have ids and times. So a batch that was saved twice counts once, the peak includes the silences, and nothing rests on a keeper that may have been replaced.
A silence is charged to the router that answered a probe which had to end at the same place.

Four `small` networks with 300 prefixes and 6 vantages, in virtual time, against the emulator's counters. The rules were tuned on these. The emulator's lost packets are misses too, but no drops.

| misses charged | `plain` 921 | `rough` 922 | `field` 923 | `internet` 924 |
|---|--:|--:|--:|--:|
| the routers' true drops | 0 | 49 | 524 | 1,616 |
| any answer to the same flow and hop, or a nearer refusal | 205 | 1,560 | 1,989 | not run |
| only if the probe waited as long as that answer took | 0 | 1,323 | 1,756 | 12,048 |
| and only within 30 s of it | 0 | 1,130 | 1,740 | 2,822 |

The first rule's false misses were refusals that came after 3 s, when the probe had waited half a second. The second's were rechecks in an outage: one router that dropped nothing was charged 407 of 2,498.
With the last, three routers were called dropping, and all three did drop. The five that dropped most on `internet` had 45 to 108% of their drops charged. Summed up, `asked` was within 1.7% of the routers' requests.
For routers with one row, the peak was exact for about nine in ten, and at most 3 off.

On a new `internet` seed, 927, `asked` was within 0.2% in all. Three routers were called dropping, and they were the three that dropped most: 558 of 572, 79 of 133 and 53 of 120 drops were in their rows.

Not built: charging a silence to the router that the probe was booked at. That would count probes past a path's end and to silent branches as drops.

Behind a per-packet balancer no two probes have to end at one place, so [a miss there needs a learned limit](../bugs/silent-router-passed-for-its-neighbours-drops.md).

## Loss that follows one vantage

A policer at one vantage would make the shared routers look as if they dropped. So a vantage that misses four times the median share is suspect.

| its silences are charged to none if | five Linux routers in namespaces, 10 a second for each source | a policer of 3 a second at one of three vantages |
|---|---|---|
| they are at many routers | 0 of 31 drops shown: such limits hit the busiest vantage everywhere | not run |
| a quarter came from routers that had not answered it for 1.5 s | 38 of 42 | 95 and 101 false misses |
| a tenth did | 7 of 40: the target's host has many addresses, and each looked idle | none, on three seeds |
| the same, without hosts | 32 of 32, and 69 of 76 | none |

In each of those Linux rounds, `answered` equalled the kernel's count at every router.

## What it cannot show

A refusal that came after the agent's wait is in no row, so a last hop with many dark addresses was asked up to 2.4 times what it shows.
An unlisted router's unconfirmed aliases have separate rows, and each a lower peak than the router.

## Cost

No probes. The builder keeps 8 bytes for each error until the routers are known, and sorts them by ranges of routers. That took 0.23 µs of CPU for each result, of 165,000. No full-size round was built.
