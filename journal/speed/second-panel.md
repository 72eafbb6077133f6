# A second panel: 78 small rounds against the release

**All rounds here ran in virtual time.** Against the release 66c9476b, 4a55185e took 0.77 of the seconds, 0.81 of the probes, 0.74 of the hottest load and 0.63 of the CPU (geometric means over 78 pairs).
It overran no router and failed no gate for false facts. But it missed a gate in 4 rounds, against the release's 3, and **all four are among its 12 rounds with 150 agents.**

## Method
As in [the first panel](fewer-probes-panel.md), with `timeout 230`, on the new seeds 931000, 931100 and 931200 plus its offsets. No round timed out.

**The 18 rounds on operators' graphs did not run,** on either commit: each exited with status 2. They need `topohub`, and the checkouts were installed without extras. The trial of the command had used only `plain`.
That kind missed the most gates in the first panel, so the two panels' totals do not compare. It also left 26 rounds side by side on the 32 cores.

The host was busy during the release's first run. The ratio of CPU was 0.55 in that repeat, and 0.66 and 0.70 in the other two, which are the ones to go by.

## Results
Each cell is 66c9476b → 4a55185e. Seconds, probes, load and CPU are medians; accuracy and recall are those of the worst round.

| kind | rounds | virtual seconds | probes, thousands | hottest load | CPU seconds | least path accuracy, % | least link recall, % | failed |
|---|---|---|---|---|---|---|---|---|
| plain | 30 | 241 → 182 | 302 → 252 | 3,184 → 2,360 | 103 → 67 | 97.58 → 97.47 | 99.76 → 99.49 | 1 → 0 |
| narrow | 12 | 245 → 180 | 302 → 249 | 3,010 → 2,329 | 100 → 66 | 98.91 → 98.10 | 99.58 → 99.49 | 1 → 0 |
| churn | 9 | 320 → 294 | 312 → 258 | 3,722 → 3,147 | 107 → 66 | 95.39 → 95.53 | 99.92 → 99.83 | 0 → 0 |
| crowded | 9 | 348 → 298 | 466 → 366 | 4,682 → 3,183 | 163 → 104 | 98.59 → 97.71 | 99.93 → 99.66 | 0 → 0 |
| no origins | 6 | 321 → 302 | 381 → 309 | 4,244 → 3,862 | 125 → 87 | 98.76 → 98.30 | 99.51 → 99.27 | 0 → 0 |
| 150 agents | 12 | 261 → 176 | 356 → 276 | 3,821 → 2,696 | 148 → 86 | 94.55 → 92.38 | 99.31 → 97.61 | 1 → 4 |

Every pair took fewer probes. Eight took longer: 931021 (320 → 327 s), **931027 (364 → 670)**, 931126 (317 → 338), 931203 (217 → 227), 931220 (357 → 358), 931221 (224 → 294), 931222 (391 → 509) and 931225 (311 → 427).
Six had a higher hottest load, above all 931116 (3,109 → 6,403).

The maps are a little worse. Mean path accuracy went from 99.21 to 98.96%: it fell in 52 pairs and rose in 24. Mean link recall went from 99.93 to 99.84%: it fell in 33 and rose in 14.

## Every failed gate
| commit | kind | seed | gates |
|---|---|---|---|
| 4a55185e | 150 agents | 931128 | link recall (97.61%) |
| 4a55185e | 150 agents | 931130 | path accuracy (93.67%) |
| 4a55185e | 150 agents | 931131 | path accuracy (92.38%) |
| 4a55185e | 150 agents | 931231 | last hops (998 of 1,000) |
| 66c9476b | 150 agents | 931131 | path accuracy (94.55%) |
| 66c9476b | plain | 931201 | **false silent hops** |
| 66c9476b | narrow | 931217 | **false silent hops** |

Three were run again at 4a55185e on another machine. Two gave the same figures. No cause was traced.
- 931231: `3fff:0:cb0c::/48` and `3fff:0:cb16::/48` end `unfinished`, as `ambiguous`. No traced target has a false last hop.
- 931131: 2,724 of the 3,046 wrong paths list an address that is not at that hop. The examples that were read are at wide hops in `2001:db8:3c7e::/48`.
- **931128 did not repeat:** it took 172 s against 178, and found 99.37% of its links. So something beside the seed and the commit can decide a simulated round. Eight of its ten missing links were parallel to a link that was found.

Over both panels, rounds with 150 agents missed a gate in 4 of 24 on the new code, and in 2 of 24 on the release.

## Not covered
Operators' graphs, real time, warm rounds, faults, several shards, any size above `small`, and the changes to the planner and the builder after 4a55185e.
