# The baseline

Commit `df380ba` is tagged `baseline`. It is textbook Doubletree under slot leases: five vantages
trace each prefix, starting at hop 11. It fails the gates on link recall and path accuracy by design.

This command runs on the baseline and on later commits. It needs etcd installed.

    python bench/round.py --seed 101 --control etcd

## Its figures

`medium`, real processes, three replicas on etcd, on a 32-core machine that was half busy.

| round time | probes | overruns | false links | link recall | path accuracy | CPU seconds |
|---|---|---|---|---|---|---|
| 1,950 s | 2.11M | 0 | 0 | 93.56% | 7.8% | 5,620 |

Every target was accounted for, and the emulator kept up. Fewer than 99.9% of the last hops were right.
The first 97% of the probes left in 560 s. The rest went at about 30 a second, which is one router's pace.

An earlier run on an overloaded machine was void, and also took 1,950 s. We blamed a back-off that the
lag had set off. That was a wrong guess, since the tail is there without any lag.

## The audit

At the tag, a test shows that the audit fails a plain tracer without leases. The tests that turn the
planner's own leases off came after it.

## Against 7a603e5

A `medium` round of the baseline is too long to repeat, so the two were timed alternately, three times
each, on a smaller network and 32 idle cores:

    python bench/round.py --size=small --seed 701 --set agents=24 --set prefixes=8000 \
        --set origins=100 --set routers=1000 --set transits=20

| | seconds | probes | link recall | path accuracy | overruns |
|---|---|---|---|---|---|
| baseline | 262, 267, 268 | 195,000 to 199,000 | 93.4 to 94.0% | 18.5 to 18.7% | 0 |
| 7a603e5 | 59, 64, 67 | 169,000 to 171,000 | 99.8 to 99.9% | 99.6 to 99.8% | 0 |

The same later, on seed 702:

| | seconds | probes | link recall | path accuracy | overruns |
|---|---|---|---|---|---|
| baseline | 198, 203, 205 | 185,000 to 187,000 | 89.4 to 90.2% | 18.1 to 19.1% | 0 |
| 3bb4999 | 58, 59, 68 | 170,000 to 174,000 | 99.5 to 99.8% | 97.0 to 98.0% | 0 |
