# What a dirty round waits for

All figures are single runs in virtual time. The aim was `internet` within twice the time of `plain`. **It was missed by far.**

## The measurement

`small` on `internet` took 9,079 s on seed 731, and failed the gates for drops, last hops and paths. Seed 732 was stopped at 2,500 s. `plain` takes about 180 s.
The guess was the wary start, by which all unlisted routers begin at 10 a second once some have proved tight. It is a sixth of the waiting, and did not set the time.

| on seed 732, probes waited at | part of the waits at limits | its longest queue lasted |
|---|--:|--:|
| routers of 1 a second in all, asked at half of that | 29% | 1,835 s, for 740 requests |
| the one vantage with a policer of 10 a second | 26% | 1,860 s, with 300 to 500 probes |
| routers of 1 a second for each source | 18% | 1,280 s |
| fast routers under the wary start | 16% | 645 s |
| routers of 10 a second | 10% | 605 s |

- **The policed vantage** gets as much work as any other, and every tree has a path from it. So each of a tree's waves waits some 40 s there.
- **A router of 1 a second** gives 250 to 900 replies. Twice `plain`'s time has room for 180. In the first ten minutes proofs took 39% of them, and loops 18%.
- **A long round meets route changes.** After 1,200 s, membership and rechecks were 56% of all requests, and waited in the same queues.

Cut to 500 prefixes and without faulty vantages, seed 733 took 1,525 s. Three routers of 1 a second had queues for 845 to 945 s.
On `field`, cut to 800 prefixes, the longest queues were at routers of 1 a second for each source.

## The wary start

A router earned its share by 600 replies with probes waiting, and lost 20 for each miss. On `field`, 45% of fast routers' replies counted and 4% of their probes missed, so none earned anything. One on `internet` was under 15 a second after 4,000 replies. Where hubs bind, that is five times the time.

| rule | `field` 751 and 752: seconds | drops at tight routers | false limits | waits at fast routers on 751 |
|---|---|---|---|--:|
| 20 for each miss | 446, 510 | 1.4%, 1.3% | 1, 0 | 102,000 s |
| only for a sure miss within 20 replies of another | 1,244, 577 | 1.6%, 1.8% | 2, 1 | 54,000 s |
| **ever less after 150 replies** | 761, 388 | 2.5%, 1.6% | 0, 0 | 65,000 s |

Those rounds' times follow their tightest routers, and the planner changed between the rows. In the one of 1,244 s, a limit for each source was taken for one for all.
The last rule was kept, since it leaves a router's first replies as they were. A drawn last hop of 1,500 prefixes beside three tight ones, at 2% loss, took 215 and 238 s for 333 and 244.

## Tried, and not kept

- **Proofs that spare the slower end,** by the two learned rates, and an end that loses over a tenth. On seed 733, routers of 1 a second gave a quarter fewer replies to proofs, and the others a quarter more. At 30% loss, 97 of 100 links were proved, where 99 must be.
- **A wary start at 7.5 a second.** Where every router has 10 and a burst of 1, it took a fifth to a third off the time, and drops fell from 8.7% to 5.2%. It would slow every other dirty network.

## What would help

The planner must give a policed vantage only the work that no other can do, and a router of 1 a second only its links' proofs. [Part of that is built](what-a-probe-costs-in-time.md).
