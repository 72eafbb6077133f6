# Evidence that a router's prefixes share

## Problem

At full size the census sent 23 probes a prefix, and the largest last hop gave 2.2 to 2.7 replies a prefix at about 35 a second. That router held the first hour.

All figures are virtual time, one run each, with the census alone unless they say otherwise. Counted by the kind of probe, on 4,000 prefixes with 100 vantages, a dark prefix took 25:

| for | probes | can a router's prefixes share it? |
|---|--:|---|
| the last hop, and nine hops past it | 9.6 | no |
| witnesses | 6.2 | yes |
| second look, and sweeps for lost refusals | 4.7 | the sweeps |
| second opinion | 2.8 | its reply |
| first traces of each router | 2 | they are shared already |

## Changes

| change | by itself |
|---|---|
| A last hop answers a second vantage for 15 s of its replies, at random. For the others that vantage looks just past it, or takes the second look at a refusal | replies a prefix: 1.43 at 7,150 prefixes and 1.50 at 4,800. A last hop of 1,200 gave 2.5 before, and one of under 750 still does |
| Silent second opinions have other odds than refused ones | they had booked 0.17 slots a prefix for 0.04 replies. The rate of that router hardly moved: 39 to 40 a second |
| 3 witnesses at a router with a target right behind it, and 8 at one whose /48 has such routers. Others keep 32 or more | 5.7 to 1.2 or 1.5 a prefix, on `small` networks of other sizes, so not by this alone. One whole `small` round: 11,600 to 8,400 |
| One quiet sweep in place of two, while no reply or refusal is being lost | 2,800 prefixes behind a silent last hop: 354 to 291 s. With a limit of one Unreachable a second, 2,736 prefixes drew the very same probes |
| Under loss, a long look is repeated only as far as silent routers in a row are likely enough: 4 hops at 1% | not measured alone. It was 9 hops, once or twice more |
| [Per-packet balancers](../bugs/census-behind-a-per-packet-balancer.md) | 205 to 42 probes a prefix on a drawn network |

Of the 1.43, 1.0 is the last hop itself, 0.13 refusals' second looks, 0.1 loops and 0.15 the sample. Only the sample shrinks with size, so 20,000 prefixes should take about 1.33.
The router gave 36 to 40 replies a second of 50, after a minute's ramp. A first probe draws a refusal one time in seven, and such a chance costs nearly twice its share of a slot.

## What it gave up

**Dark ends are [no longer spared](../bugs/spared-prefix-ended-elsewhere.md#later),** so the figures above are of the time when they were.

[Sparing was removed once](../bugs/spared-prefix-ended-elsewhere.md), for a router that drops one vantage's probes toward one dark prefix whose true last hop is just as far away.
No probe but a second reply from that very hop shows it, so one reply a prefix cannot. Two things differ now:

- Only routers that would hold the round are spared. It depends on the router's prefixes and rate and not on the job, so the drawn networks get every second opinion in a job of any size.
- The look past the router waits for a late refusal. A target that answers, loops or refuses, a longer path, and 60 stopped prefixes among 660 are all found with the least sample.

No prefix is spared while a rival's address is not shown to be level. A successor still knows nothing of prefixes that were spared before a rival showed.

## Not pooled

- **The long look.** A router behind silent ones answers at one hop limit, and often has one or two prefixes. So 10 probes a dark prefix is the floor, 14.5M at full size, unless false last hops are allowed.
- **Refusals' second looks.** An outage can give any code.
- **A silent last hop.** Every probe one hop past the visible router is charged to it, about four a prefix. The second opinion and the sweeps could skip that hop where hosts show the gap.
