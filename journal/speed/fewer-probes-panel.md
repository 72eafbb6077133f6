# Fewer probes: 96 small rounds against the release

**All rounds here ran in virtual time.** Against the release 66c9476b, a8956702 took 0.77 of the seconds, 0.80 of the probes, 0.68 of the hottest load and 0.64 of the CPU (geometric means over 93 pairs).
But it failed a gate in 6 rounds of 96, against 3 of 93, and one of those overran a router.

## Method
Each round is `hopfleet simulate --json --size small --seed SEED` with the kind's options, under `timeout 200` and `PYTHONHASHSEED=0`. 32 rounds ran side by side on 32 idle cores, three times for each commit, alternately.
Both commits used Debian's Python 3.11.2. The seeds were new, and the same for both: 920000, 920100 and 920200, plus the offsets below.

| kind | options | offsets |
|---|---|---|
| plain | | 0-9 |
| operators | `--profile operators` | 10-15 |
| narrow | `--profile narrow` | 16-19 |
| churn | `--profile churn` | 20-22 |
| crowded | `--profile crowded` | 23-25 |
| no origins | `--no-asn` | 26-27 |
| 150 agents | `--set agents=150 --set prefixes=1000` | 28-31 |

## Results
Each cell is 66c9476b → a8956702. Seconds, probes, load and CPU are medians; accuracy and recall are those of the worst round.

| kind | rounds | virtual seconds | probes, thousands | hottest load | CPU seconds | least path accuracy, % | least link recall, % | failed |
|---|---|---|---|---|---|---|---|---|
| plain | 30 | 237 → 183 | 307 → 247 | 3,433 → 2,324 | 106 → 69 | 97.49 → 98.28 | 99.69 → 98.93 | 0 → 1 |
| operators | 18 | 327 → 244 | 380 → 309 | 5,800 → 4,228 | 138 → 88 | 95.02 → 92.70 | 98.62 → 98.37 | 2 → 4 |
| narrow | 12 | 241 → 177 | 308 → 252 | 3,412 → 2,545 | 112 → 72 | 98.01 → 98.46 | 99.68 → 99.62 | 0 → 1 |
| churn | 9 | 236 → 190 | 316 → 253 | 4,624 → 2,638 | 108 → 76 | 97.76 → 98.62 | 99.85 → 99.42 | 0 → 0 |
| crowded | 9 | 345 → 284 | 446 → 342 | 4,448 → 3,130 | 163 → 101 | 99.47 → 98.79 | 99.54 → 99.31 | 0 → 0 |
| no origins | 6 | 312 → 234 | 340 → 274 | 4,092 → 2,654 | 120 → 80 | 98.99 → 98.86 | 99.66 → 99.49 | 0 → 0 |
| 150 agents | 12 | 254 → 176 | 358 → 270 | 4,698 → 3,052 | 150 → 91 | 94.89 → 96.49 | 99.82 → 99.66 | 1 → 0 |

The release timed out on three crowded rounds (920023 to 920025), so that row's medians are of the other six pairs. a8956702 took 523, 518 and 219 virtual seconds on those three, and never timed out.

Every pair took fewer probes. Seven took longer: 920017 (234 → 345 s), 920101 (329 → 417), 920121 (302 → 359), 920126 (333 → 361), 920131 (246 → 296), 920205 (190 → 195) and 920218 (231 → 394).
The least link recall fell in every kind. On operators' graphs the gate for path accuracy is 92%, so 92.70% passes; elsewhere it is 95%.

## Every failed gate
| commit | kind | seed | gates |
|---|---|---|---|
| a8956702 | narrow | 920118 | **overruns; overruns of configured budgets** |
| a8956702 | operators | 920215 | **false silent hops** |
| a8956702 | plain | 920000 | link recall (98.93%) |
| a8956702 | operators | 920111, 920113 | link recall (the lesser 98.37%) |
| a8956702 | operators | 920213 | link recall (98.46%) |
| 66c9476b | operators | 920110 | link recall (98.78%) |
| 66c9476b | operators | 920213 | link recall (98.62%) |
| 66c9476b | 150 agents | 920130 | path accuracy (94.89%) |

Both bold failures repeat on another machine, and both seeds were run again at the later c5611805:
- 920118: router 281 was overrun once, with a peak of 110 and 10 of 3,194 requests dropped. c5611805 passes, with a peak of 76, but its flows are redrawn, so that does not prove a fix.
- 920215: one path to `3fff:0:c40b::/48` has a false silent hop, from `v001`. **c5611805 still fails**, on the same prefix from `v010`.

One overrun and one false silence against none cannot show whether these are new faults or old ones on redrawn flows. Their causes were not traced.

## Not covered
Real time, warm rounds, faults, several shards, and any size above `small`.
