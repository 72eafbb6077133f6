# A limit stands only if misses follow the rate

## Problem

Once the planner sent fewer probes, flapping routes and stalls taught false limits again. Behind lossy links and per-packet balancers, tests held routers to a reply or two a second for over a minute.
Meanwhile true limits went unlearned. All figures are from virtual time, with one run for each seed.

## What was wrong

| evidence | what it lacked | now |
|---|---|---|
| A deep bucket fitted one spell of loss | After a busy stretch, some bucket is at its lowest just then | It must stay dry until it has refilled as much as it holds beyond 10 |
| 10 s without a miss cured a router | It had gone 18 s without one at full speed | The cure must give more replies than the longest calm at speed, whichever vantages asked then |
| Fewer misses under the test than before it | "Before" was the worst stretch, so a tenth missed passed for a cure | Four misses in five probes end the test |
| 80 misses spared a cure its confirmation | They were wrong guesses, and had ended 40 s before the test | Only sure ones count, of the vantages that it holds |
| A test began on any heavy loss | The router had missed as often when idle | Misses at rest count as loss |
| A test waited up to 195 s for a verdict | The vantages that missed had stopped asking | It ends after 12 s without their probes, and the time that a window stays shut |
| A pool's test took its rate from its members | It holds their whole families | It starts from what those answered |
| A replay's limit stood until its trial | Among 548 fits in a round, two hit by chance | Rare rates need 3 nats more. A limit that no other router has is lifted if its router misses while idle |

## Figures

| network | before | after |
|---|---|---|
| stalls that lose every reply, seeds 1 to 11 | seed 4: four limits; others not run | one seed with a false limit, after the first, second and fourth row |
| the same, new seeds 31 to 42 | not run | two seeds with a false limit, after all rows |
| 5% lossy links, one seed | 309 s of tests, one false limit | 108 s and none, by rows three and five to seven. The round took 461 s against 368 |
| 12 sites with a silent router behind a per-packet balancer, two seeds | 105 and 130 s of tests, pools held to 6.5 to 19 a second | 48 and 37 s, and 27 to 69 a second, by the same rows |
| false limits there | one | two by those rows, and none in two seeds with the last row |
| one router alone, stalled for a tenth of the time, 20 seeds | 12 with a false limit | 5, before a spell was shortened to four misses |

True limits gained from three bugs: [presumed errors](../bugs/presumed-errors-hid-a-bucket.md), [stray replies](../bugs/stray-replies-hid-a-bucket.md) and [pieces with a limit each](../bugs/a-tight-hubs-pieces-got-limits-of-their-own.md).
A window of 10 s is now also replayed, at a rate that other routers have. And the commonest limit no longer ousts a tighter one by the very misses that taught that.

The profile `internet` with 10 agents, 1,500 prefixes and 400 routers still misses its gates of 2% and 0.3%. The share that tight routers dropped:

| seed | before: first and second round | after | false limits in the first, before and after |
|---|---|---|---|
| 1, tuned on | 4.6% and 1.6% | 4.1% and 1.4%, halfway through the changes | 0 and 4 |
| 2, tuned on | not run | 3.1% and 1.0%, before the last two changes | 1 after |
| 3 | 4.1% and 1.0% | 4.6% and 1.8% | 4 and 1 |

So the whole shows no gain in drops, and the one new seed got worse. Its second map had 3 false limits against 12.
The "after" of that seed also lets a busy router earn its share despite loss, which was not measured apart. In its first round, two routers of 1 a second, each in many pieces, had a quarter of the drops.

## What failed

- **Confirming every cure by lifting it.** A window for Unreachables was then not learned within a minute, and stalls still gave limits in two of five seeds: the next stall is the misses' return.
- **Stepping down through the common limits** for a router that goes on missing under the commonest. No test could tell it from the replay, and its guard against routers that have outrun a limit would have refused the two that it was meant for.
- **A cure twice as long as the longest calm.** A large burst and a window for Unreachables were then not learned in time.
- **No test where half of the vantages never miss.** The worst stretch has too few misses to show that, so the one false limit that it was tried on stayed.
- **A pool's test at its families' rate, by itself.** A test that began as a tight pool's grew to 91 a second, was lifted for confirmation, and failed that. A pool whose own members are that busy is now kept at once.

## Still weak

- Each router of 1 a second costs some 20 drops before its limit shows, and each window some 40.
- A provider that refuses most of its own vantage's probes, at 1 a second, dropped 384 and 1,135 replies in two rounds. Its limit is known, but the probes name routers beyond it.
- A tight router in pieces gets a limit for each, as they come to light. One dropped 286 replies in 30 s.
- Where limits are common, two sure misses can give a router one of them.
