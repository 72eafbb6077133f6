# Rounds of earlier releases

Their times, costs and missed gates, as the manual gave them before the planner was made to send fewer probes. Each round ran once.

## What the latest fixes cost

The last release (66c9476b) and d52ad243 took turns on 32 idle cores, with cold `small` rounds in virtual time: `hopfleet simulate --profile NAME --seed N`.
The seeds were eight each from 810511, 810521 and 810531. Each range is of those three groups' medians. Where a cell has two figures, the release's comes first.

| profile | seconds, 66c9476b | seconds, d52ad243 | slowest round, s | probes, thousands | highest peak, % of a rate | rounds of 24 that missed a gate |
|---|--:|--:|--:|--:|--:|---|
| `plain` | 233 to 244 | 247 to 300 | 493; 603 | 297 to 314; 302 to 333 | 70; 65 | none; 1, for last hops |
| `narrow` | 232 to 258 | 236 to 259 | 336; 301 | 304 to 312; 305 to 321 | 86; 80 | none; none |
| `churn` | 233 to 253 | 249 to 300 | 493; 603 | 298 to 314; 308 to 333 | 70; 65 | 1, for mixed states; 1, for last hops |

No router was overrun. The two rounds that missed the gate for last hops had one network, and 99.8% of its last hops; none was false.
On `operators`, 16 and 14 of 24 runs ended within the 200 s of CPU that each was given. Those passed every gate, and one of each side asked a router for all of its rate.
With 600 agents and 12,000 prefixes, one round in virtual time took 1,274 s at 66c9476b and 1,361 s at ad3224eb. Both sent 3.6M probes, and passed every gate.
66c9476b itself takes 1.3 to 2 times as long as 0.4.0.

## 600 agents and 400,000 prefixes

`hopfleet demo --size meridian --seed 600417`, with `--set` for `prefixes=400000`, `routers=18000`, `origins=2400`, `transits=300` and `refusing_unused=0.5`.
One cold round ran at 36e33863, on real processes and 16 cores of a busy machine. **It was cancelled after 77 minutes, and failed the gate for false last hops.**

| probes, M | link recall, % | paths, % | false last hops | highest peak, % of a rate | emulator behind, ms |
|--:|--:|--:|--:|--:|--:|
| 31.4 | 99.80 | 98.2 | 2 | 71 | 154 |

No router was overrun, and no link, silence, alias or `measured` hop was false. The round had sent 98% of its probes after 40 minutes. The rest went mostly to three prefixes that were [traced again](../bugs/one-prefix-traced-again-and-again.md), one of which was unfinished at the cancel.
That, and [the two last hops](../bugs/last-hops-behind-very-uneven-branches.md), have had partial fixes since. No large round has run after them.

## 600 agents and 250,000 prefixes

`hopfleet demo --size meridian --seed 600301 --rounds 2`, with `--set` for `prefixes=250000`, `routers=12000`, `origins=1500`, `transits=200` and `refusing_unused=0.5`.
It ran at 7fdca4b6, on real processes and 16 cores of a busy machine. Both rounds passed every gate, and no router was overrun.

| round | minutes | probes, M | link recall, % | paths, % | highest peak, % of a rate | emulator behind, ms |
|---|--:|--:|--:|--:|--:|--:|
| cold | 43 | 21.3 | 99.88 | 98.7 | 83 | 178 |
| warm, before it searched every router | 32 | 16.9 | 99.90 | 98.8 | 70 | 114 |

Routers with a backlog gave a median of 10 replies a second. The last 11 and 8 minutes went to one prefix that was traced again. Other work shared the cores for the warm round's last five.
A try with 400,000 prefixes before that was stopped after 15 minutes, [slowed by a change of keeper](../bugs/large-family-stalled-the-keeper.md).

The figures below are of 0.4.0 or earlier, and were judged by its laxer audit, but for `meridian` 700201 and the overlapping changes.

## `small`, on real processes

12 agents and 3,000 prefixes: `scripts/demo --seed N`. Old and new took turns on an idle machine of 32 cores, with three or four seeds side by side. The demo adds 6 s to the round.

| commit | seeds | seconds | probes, thousands | link recall, % | paths, % | rounds that missed a gate |
|---|---|--:|--:|--:|--:|---|
| df380ba, plain Doubletree | 600701 to 600709 | 80 to 170; median 96 | 65 to 73 | 86.4 to 92.3 | 32 to 35 | all 9 |
| 655c5367 | the same | 143 to 195; median 159 | 221 to 265 | 99.8 to 100 | 94.7 to 99.9 | 1, for paths. Its [cause](../bugs/first-silence-unknown-beside-another-branch.md) is mended |
| 830ce7f, the third release | 600801 to 600812 | 423 to over 720; median 502 | 329 to 439 | 99.6 to 100 | 98.4 to 99.9 | none; one was stopped unfinished |
| 654a40c7 | the same | 143 to 243; median 161 | 230 to 276 | 99.4 to 100 | 97.6 to 99.9 | none of 12 |

Jobs of 4 targets took 113 to 152 s at 59fd8cf, and some 20,000 probes.
A round cannot end until 40 s after its last silence.

## `small`, in virtual time

Seeds 600401 to 600410 of each profile, at 654a40c7: `hopfleet simulate --profile NAME --seed N --rounds 2`.

| profile | cold, s | warm, s | link recall, % | paths, % | rounds of 20 that missed a gate |
|---|--:|--:|--:|--:|---|
| `plain` | 138 to 339 | 107 to 390 | 99.4 to 100 | 97.1 to 99.8 | false silent hops: 1 |
| `crowded` | 205 to 273 | 125 to 166 | 99.6 to 100 | 98.3 to 99.8 | none |
| `operators` | 179 to 255 | 125 to 211 | 99.1 to 100 | 97.4 to 99.6 | none |
| `narrow` | 145 to 218 | 112 to 288 | 99.2 to 100 | 94.8 to 99.9 | path accuracy: 1 |
| `churn` | 138 to 960 | 107 to 390 | 99.4 to 100 | 97.1 to 99.8 | none |
| `field` | 544 to 896 | 380 to 1,155 | 99.0 to 100 | 93.5 to 98.9 | overruns: 20; path accuracy: 2 |
| `rough` | 498 to 2,535 | 458 to 2,027 | 99.2 to 100 | 91.0 to 98.7 | overruns: 20; path accuracy: 2; false links: 1 |

- Only 1 of the `churn` rounds met a change. [Many rounds](../../docs/performance.md#many-rounds) has higher rates.
- `field` and `rough` have unlisted tight routers, which are overrun until their limits show. On `field` they dropped 1.6 to 2.7% of their replies in a first round, and 0.5 to 1.0% in a second. Routers that give each source one reply a second set those times.
- A listed router was overrun in 3 rounds of `rough`, and in none of `field`.
- Other seeds have missed the gate for links, with [98.4 to 98.6%](../bugs/links-that-few-pairs-cross.md).
- At 9a6ea27, rounds of the first four profiles took 181 to 455 s with faults. With delay and jitter between all processes they took 223 to 321 s, and `crowded` up to 938 s. All passed every gate.

## `medium`, on real processes

60 agents, 100,000 prefixes and 8,000 routers: `hopfleet demo --size medium`. The seeds and the machine's load differ, so the times compare only roughly.

| commit, seed | machine of 32 cores | seconds | probes, M | link recall, % | paths, % | branches, % | gates missed |
|---|---|--:|--:|--:|--:|--:|---|
| df380ba, plain Doubletree; 101 | half busy | 1,950 | 2.11 | 93.56 | 7.8 | | links, paths, last hops |
| 099cb4a, the second release's planner; 7201 | idle | 240 | 2.51 | 99.77 | 97.4 | 89 | none |
| 294a3be, before the third release; 7201 | busy | 947 | 5.37 | 99.77 | 96.7 | 89 | none |
| 5ae0e165; 300401 | 9 shared cores | 524 | 6.46 | 99.9 | 98.8 | 94 | none |
| the same, warm | 9 shared cores | 373 | 5.02 | 99.9 | 97.6 | 92 | none |

In the last two, routers with a backlog gave a median of 24 and 25 replies a second, and the hottest core router 15,900 and 8,100 replies. Of the pairs that had changed, 97.7% were right.
In virtual time, seed 200301 overran one router at 680591f. With `churn`, seed 21 at ce3eb32d met 4 changes in 372 s, and passed every gate.

## `meridian`

600 agents, 2 million prefixes and 80,000 routers, on one machine: `hopfleet demo --size meridian --rounds 2`. Rounds end by themselves, but **none has passed every gate**.

| commit, seed | cores | minutes | probes, M | link recall, % | paths, % | gates missed |
|---|---|--:|--:|--:|--:|---|
| 099cb4a, the second release's planner; 8202 | 32 | 31 | 45.3 | 99.46 | 96.1 | 2 false links |
| 2fcf0b9, before the third release; 99303 | 14 of a busy 32 | cancelled at 135 | 112.3 | 99.72 | 92.9 | 3 false last hops; 1 wrong distance; 16 false silent hops; last hops and paths, with 4.3% of targets cancelled |
| 8ddf2881; 400301, with 20 shards | 20 to 32, busy | 71 | 118.2 | 99.64 | 97.3 | void: the emulator fell 0.88 s behind, where 0.5 is allowed |
| ce3eb32d; 600301, with 14 shards | 20 of a busy 32 | 72 | 114.9 | 99.76 | 96.7 | void, by 0.51 s; one unlisted router [dropped 2 replies](../bugs/egress-router-in-sixteen-pieces.md); in loops, 1 false last hop, 1 wrong distance and 1 false silent hop |
| the same, warm | 20 of a busy 32 | 61 | 90.3 | 99.83 | 96.9 | two unlisted routers dropped 89 and 5 replies; 1 wrong distance, of a loop |
| d0c8ec38; 700201 with `--set refusing_unused=0.5`, and 10 shards | 16 of a busy 32 | cancelled at 76 | 82.1 | 73.4 | 80.4 | void, by 0.57 s; two routers were [taken for one](../bugs/two-counter-tests-in-step.md); last hops, links and paths, with 22% of targets cancelled |
| 66c9476b; 810101 with `--set refusing_unused=0.5`, and 18 shards | 72, on nine busy machines | cancelled at 59 | 97.4 | 71.3 | 52.0 | void, by 3.3 s; 31 overruns; 4 false silent hops; last hops, links and paths, with 39% of targets cancelled. [Stalls gave 383 routers false limits](../speed/where-the-time-goes.md) |

In the round of 700201, half of the routers refused unused addresses. None was overrun, and the highest peak was 67 a second. No link, last hop, distance, silence or `measured` hop was false.
The emulator's counters were read twice in mid-round, which stalls it and may be what voided the run.

In the cold round of 600301 a shard also failed once, and four prefixes got no paths, which made the map `partial`. Those causes and the loops' are mended.
It had sent 99% of its probes after 59 minutes, and publishing took 4. It listed 91% of the branches. Routers with a backlog gave a median of 27 replies a second.
The hottest core router gave 76,000 replies (162,000 in 400301). The largest last hop gave 1.4 for each prefix, at 1.7 slots a reply. The round used 1,110 core-minutes with the emulator, and 43 GB. Each replica kept 8.8 GB.

The warm round shared its cores with other work for its last 17 minutes. Its hottest core router gave 63,000 replies, and it used 850 core-minutes and 51 GB. Five targets were `inconclusive`. Of the pairs that had changed, 94.9% were right.

| bound | figure | least time for 100M probes |
|---|---|--:|
| the largest last hop | 20,000 prefixes at 50 replies a second | 7 min |
| the keeper | 7.5 µs a probe, on one core | 13 min |
| all CPU | about 580 µs a probe: over half in shards, a quarter in agents | 30 min on 32 cores |
| the hottest core router | 75,000 replies at 36 a second | 35 min |

On 16 cores a round is held by CPU. Each shard needs 2 to 3 GB.
