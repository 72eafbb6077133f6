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
