# A slow disk at etcd's leader stopped all probing

## Who found it

An independent tester of the core, a model. A model that read the code found the limit on round trips.

## How it showed

With 1 s for each fsync on one replica of three, no probe left, and `status` named no problem.

## Cause

Every read and write waits for the leader's disk, while its heartbeats come just in time. [The leadership was moved](slow-link-at-etcds-leader.md) only for a slow link,
and only up to the 2 s that a guard waited for another's answer.

## Fix

Each guard reads its etcd's own figures for the time to sync the log, and adds that to its distance from a majority. An answer that is too late for a survey is
still timed, for up to 10 s. In the tester's case 5,573 probes then left in the 40 s that had had none.

## Test

`tests/control/test_placing.py`. It falsifies the figures and delays the guards' calls, so the link of over 2 s was not tried on Raft's own traffic.

## Cost

Each guard reads etcd's metrics once a second.
