# A third panel: two medium rounds and 64 small ones, against 187c5f03

b75c361f is about as fast as 187c5f03 on `medium` and on most small rounds. It is faster on `field`, and shortens some of the slow rounds elsewhere.
On `medium` it passed every gate on both seeds, and 187c5f03 failed one for **false silent hops**. Each commit missed a gate in the same 10 of 64 small rounds, among them all 8 on `field`. No round timed out.

## Method
The commits ran alternately, old first, three times each, on 32 cores of an AMD EPYC that ran nothing else. Both were installed with the `dev` extra. The seeds were new, and the same for both.

- The first run was `hopfleet demo --json --size medium --seed SEED`, on real processes in real time. Two seeds ran side by side, on 16 cores each (`taskset`), under `timeout 800`. **`medium` ran once for each seed and commit.**
- The other two were 32 rounds side by side of `hopfleet simulate --json --size small --seed SEED`, **in virtual time**, under `timeout 270` and `PYTHONHASHSEED=0`. The seeds were 941001 and 941101, plus the offsets below.

| kind | options | offsets |
|---|---|---|
| plain | | 0-9 |
| narrow | `--profile narrow` | 10-13 |
| churn | `--profile churn` | 14-17 |
| operators | `--profile operators` | 18-21 |
| field | `--profile field --set prefixes=1000` | 22-25 |
| 150 agents | `--set agents=150 --set prefixes=1000` | 26-31 |

## `medium`, on real processes
Core-minutes are without the emulator. No router was overrun, and the emulator never lagged by more than 0.05 s.

| seed | commit | seconds | probes, M | hottest router's replies | highest peak, % of a rate | core-minutes | link recall, % | paths, % | branches, % | failed gates |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 940601 | 187c5f03 | 480 | 5.49 | 7,968 | 70 | 49.3 | 99.81 | 97.08 | 94.87 | **false silent hops** |
| 940601 | b75c361f | 483 | 5.49 | 7,201 | 79 | 48.2 | 99.82 | 97.80 | 94.48 | none |
| 940602 | 187c5f03 | 528 | 5.72 | 9,259 | 83 | 52.3 | 99.70 | 98.39 | 95.92 | none |
| 940602 | b75c361f | 509 | 5.67 | 10,187 | 74 | 51.6 | 99.80 | 97.62 | 95.43 | none |

Single runs cannot show that differences this small are real, nor that the false silence is fixed. The cores waited for their host for 358 s in all during the old run, and 259 s during the new.

## `small`, in virtual time
Each cell is 187c5f03 → b75c361f. Seconds, probes and CPU are medians; accuracy and recall are those of the worst round.

| kind | rounds | virtual seconds | slowest round | probes, thousands | CPU seconds | least path accuracy, % | least link recall, % | failed |
|---|---|---|---|---|---|---|---|---|
| plain | 20 | 179 → 179 | 330 → 331 | 256 → 256 | 70 → 69 | 97.49 → 97.90 | 99.74 → 99.74 | 0 → 0 |
| narrow | 8 | 181 → 181 | 491 → 352 | 251 → 249 | 72 → 70 | 98.31 → 98.31 | 99.03 → 99.03 | 0 → 0 |
| churn | 8 | 197 → 197 | 454 → 353 | 255 → 255 | 73 → 71 | 94.19 → 94.32 | 99.62 → 99.62 | 1 → 1 |
| operators | 8 | 287 → 287 | 445 → 445 | 319 → 320 | 94 → 90 | 96.62 → 96.62 | 98.99 → 98.99 | 1 → 1 |
| field | 8 | 799 → 652 | 1,531 → 1,118 | 220 → 216 | 104 → 96 | 93.47 → 94.96 | 99.08 → 98.99 | 8 → 8 |
| 150 agents | 12 | 202 → 198 | 305 → 305 | 283 → 282 | 97 → 94 | 95.19 → 96.57 | 99.64 → 99.64 | 0 → 0 |

The new code took 0.95 of the seconds and 1.00 of the probes (geometric means over the 64 pairs). For seconds, that is 0.79 on `field` and 0.98 on the rest.
48 pairs took the same time to the second, and 13 got faster. Three took longer: 941003 (330 → 331 s), 941112 (350 → 352) and **941125 (991 → 1,106)**.

No gain in CPU is shown. The ratio was 0.88 in one repeat, where the host was busier during the old run, and 1.04 in the other.

Mean path accuracy went from 98.59 to 98.76%: it rose in 30 pairs and fell in 5, most on 941126 (96.97 → 94.96%). With 150 agents it went from 97.95 to 98.45%.
Mean link recall went from 99.82 to 99.81%: it rose in 2 pairs and fell in 8, six of them on `field`.

## Every failed gate
| kind | seed | 187c5f03 | b75c361f |
|---|---|---|---|
| `medium` | 940601 | **false silent hops** | none |
| churn | 941016 | path accuracy (94.19%) | path accuracy (94.32%) |
| operators | 941022 | link recall (98.99%) | link recall (98.99%) |
| field | 941023 | overruns | overruns; link recall (98.99%) |
| field | 941024, 941025, 941026, 941123 | overruns | overruns |
| field | 941124 | overruns; **false placed silences**; path accuracy (93.47%) | overruns |
| field | 941125 | overruns; path accuracy (94.69%) | overruns |
| field | 941126 | overruns | overruns; path accuracy (94.96%) |

`field` has routers whose limits are tighter than configured and in no inventory, and its gate allows no overrun of them. All its rounds passed the gates for configured budgets and for listed routers, so only such routers were overrun.
The number of overruns was not recorded. No failure was run again, and no cause was traced.

## Not covered
Warm rounds, faults, the `crowded`, `internet` and `rough` profiles, any size above `medium`, the hottest load of the small rounds, and the changes after b75c361f.
