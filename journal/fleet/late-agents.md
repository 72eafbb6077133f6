# Late agents

## Problem

One agent of twelve behind a queue of 0.6 s held a round for good, and one behind 0.25 s made it four times as long.
A shard gave every agent the notice that nine in ten needed, and judged distance by the *shortest* round trip, which a queue does not change.
So the late one missed every slot, and each was booked again. Probes go in waves, so one vantage's delay is every trace's.

## Options

Figures are from cold rounds of 12 agents and 400 prefixes, in virtual time, one run each. A calm one takes 200 s, give or take 10.

| queue toward the agent | before | set aside from a cost of 1 s | own lead up to 2 s (chosen) |
|---|--:|--:|--:|
| 0.25 s | over 1,200 | not reached | 198 |
| 0.6 s | over 1,200 | not reached | 201, 205 |
| 1.2 s | | 187, without its paths | 222, 240, whole |
| 1.9 s | | | 276; set aside twice |
| 5 s, from the agent | | 223, without its paths | not run again |

The first guess was that a lead of 0.6 s would double the round, and that such an agent should be dropped, like one that is over 500 ms away.
It costs 2%, because a small round mostly waits for silences. So an agent is kept for as long as a lead helps.

- **The lead rises only after misses at three looks in a row.** Following each agent's reported delay would be simpler. But an idle agent's report fades by the Grant,
  so one hiccup lasts 16 s, and among 600 there would always be one. Claims that queue for a router all aim at the longest lead, so that matters to all.
  A lead for each queued claim was not built: with 4,000 prefixes, one agent at 0.6 s took the round from 273 to 293 s.
- **One cost decides who is set aside:** both ways of its messages, plus the time of the leases that it wastes, against the fleet's median.
  That covers queues either way, a starved host and lost Grants, and a shard that is itself slow blames nobody.
- **A wasted lease is timed, not guessed.** With 0.1 s for each, an agent that ran 0.2 s in every second stayed just under the limit, and the round took 360 and 477 s
  (319 before any change). Its reports of missed slots came up to 0.8 s late. Counting that gave 213 s, without its paths.

## Slow replies

Every probe waited as long as the slowest reply from any vantage had taken. Now a vantage that hears three routers late, while most others do not, has its own wait.
Leaving out the slowest vantage without that test was rejected: the first to meet a slow router would teach the others nothing.

| one vantage's replies are 1.5 s late | before | after |
|---|--:|--:|
| for 2 s in every 32 | 234 | 209 |
| always | 311 | 265 |

## Agents that come and go

Four of the twelve were up for 15 s and down for 15 s. Each absence held their waves for 3 s of silence and 10 s of grace. Two seeds:

| | seconds | paths right |
|---|--:|--:|
| before | 602, 571 | 97%, 93% |
| no grace after the first lapse | 329, 300 | 90%, 92% |
| that, and no work after two short lives | 205, 185 | 77%, 75% |
| an allowance of two graces, regained at 5% (chosen) | 413, 446 | 99%, 99% |

The allowance also leaves an agent that is away once or twice as it was. All these maps are `partial`.
With agents 80 to 250 ms away as well, it gave 437 s and 93%, against 658 s and 92% at 66c9476b. The distance alone cost 0 to 10%.

## On real processes

The tester's rounds of the same size, with one replica, ran once each, two at a time on four cores. The figures before are the tester's.

| | before, s | after, s |
|---|--:|--:|
| calm | 198 | 195 |
| a queue of 0.25 s | 749 | 219 |
| four agents up and down for 15 s each | 407 | 297 |
| clocks that are 10% off, and one that is stepped | 220 | 199 |

## Open

The 3 s until silence is noticed are most of what is left. Waves that did not wait for their slowest vantage would remove that, and the need to set anyone aside.
Nothing here was run with 600 agents.
