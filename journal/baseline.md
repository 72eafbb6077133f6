# The baseline

Commit `df380ba` is tagged `baseline`. It is textbook Doubletree under slot leases: five vantages
trace each prefix, starting at hop 11. It fails the link recall and path accuracy gates by design.

This command runs on the baseline and on later commits. It needs etcd installed.

    python bench/round.py --seed 101 --control etcd

## A run on an overloaded machine

| round time | probes | overruns | false links | link recall |
|---|---|---|---|---|
| 1,950 s | 2.12M | 0 | 0 | 93.7% |

The machine was heavily overloaded, and the run is void because the emulator lagged 0.95 s. The lag
made one router look tighter than configured, and the baseline's back-off never recovered, which later
commits fixed. No speed-up should be worked out from this time. No timing on an idle machine is
recorded here yet.

## The same command later

On 13a6766, on the same machine under less load, it took 181 s and 1.70M probes, with no overrun, no
false link and 99.10% of links. That is one run, and not a controlled comparison.

## The audit

At the tag, a test shows that the audit fails a plain tracer without leases. The tests that turn the
planner's own leases off came after it.

## On an idle machine

On 32 idle cores, two runs of the baseline and one of 710e43c were each stopped at 900 s without a
result. Why 710e43c did not finish is not known.
