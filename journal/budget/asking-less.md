# Testing a limit by asking less

## Problem

A limit was learned only if an evenly filling bucket with a small burst explained the misses. On a drawn network of 36 prefixes, with the limiter at its core, many others went unlearned.
All figures here are from virtual time, one run for each seed, and rounds vary by a third between seeds.

| limiter | drops before, first and second round | now |
|---|---|---|
| 100 in each 10 s | 2,573 and 1,676 | 193 to 397, and 0 |
| the same, sliding | 2,963 and 2,049 | 132 to 421, and 0 |
| 30 in each 5 s | 5,005 and 4,655 | 405 to 849, and 0 to 35 |
| 2 a second, burst 50 | 6,938 and 0 | 286 to 785, and 0 |
| 12 Unreachables in each 10 s | 1,252 and 1,159 | 504 to 825, and 0 in three seeds, 260 in the fourth |
| six routers with windows, each seldom run out | 1,916 and 2,821 | 448 to 785, and 0 to 119 |
| 300 in each 60 s | 1,741 and 4,403 | 1,538 and 2,939: the first round ends before its second window |

Not every row was run again after the last changes.

## Options

**Replay windows too,** by period and phase. It would give the exact rate, but needs a model for each kind of window, and nothing for drained buckets, policers or pieces. Not built.

**A test.** Hold the account to a share of what it answered, and see whether the misses end. One class serves a router, a vantage and a pool of addresses. This was chosen.
It differs from [the ladder](limits-from-drops.md) in that nothing stands until a sequential test says so, a futile test gives the rate back, and futile tests raise the bar for the next.

## What failed on the way

| attempt | what happened | now |
|---|---|---|
| The rate from the replies between misses | 0.8 a second for a sliding window of 10; under 25% loss, tests at 0.6 to 2 a second made a round of 141 s take 255 | at least what the account has sustained, and what follows a miss; misses count only beyond 0.4 a second. 133 to 144 s |
| Testing a whole family | routers that merely lie in one place got each other's limits | one identity, or a pool |
| Any clean stretch as a cure | flapping routes got limits, as the planner idles through the next outage | a whole period without a gap, and 10 s at least |
| Halving with no deadline, down to 0.2 a second | a flapping network stood still for 400 s | one deadline, and 1 a second at least |
| Keeping every cure | withdrawn origins gave routers that still answered others limits of 1.4 to 13 a second | a cure of under 80 misses is lifted once, and stands only if they return |
| Pools of all addresses that keep missing | 30 routers of 10 a second came to share 4.5 | busy ones join only at about the default budget, and tight pools end where limits are common |
| Pools only of those that missed three times while idle | too few pieces, so the test was futile or the rate a fifth of the truth | all suspects, and more join for 20 s |
| Letting a pool's rate grow while probes wait | it overran the router again within a minute | it grows between rounds |
| Unsure misses as a pool's evidence | a calm round tested a pool, and took 194 s for 150 | sure ones only |
| Replies on both sides of a miss, to tell a pool from a withdrawn route | no help, as the misses are laid to routers that still answer | a tight pool is lifted once, and stands only if the misses return |

## Cost

A round of `plain` at `small` started one test, of a vantage, which was futile after 5 s. `internet` at `small`, before and after the test for routers and vantages:

| seed | seconds | probes | drops at tight routers |
|---|---|---|---|
| 201 | 10,172; 6,780 | 863,883; 479,326 | 5,840; 3,523 |
| 202 | 4,944; 6,359 | 684,731; 529,243 | 6,363; 3,539 |

That is still 3% of what those routers were asked. With the test, seed 201 had false silent hops in its paths, whose cause was not looked for.
With every router of a drawn network down for 10 s in 30, rounds took 366 to 736 s, against 343 to 432.

## Still weak

- A window that runs out only once in a round looks like an outage.
- Drops of under a sixth that fit no bucket stay: a core that others drained to 15 a second lost about 100 replies in each round.
- The rules by which a replay borrows the commonest limit were kept, as pieces of tight routers still need them. A test of a piece finds only its part of the rate.
