# A slow link at etcd's leader stopped all probing

## Who found it

An independent tester of the core, a model.

## How it showed

With a round trip of 800 ms to one replica of three, no probe left for 90 s. The replica gave up its roles, but its
etcd member went on leading.

## Cause

Every read and write goes by way of etcd's leader, and a few such round trips use up a tenure's term. etcd holds no
election while the heartbeats come.

## Fix

The guards time their calls to each other. The leader's guard hands the leadership to a member that reaches a
majority at least 150 ms sooner. The least of four timings counts, so a busy moment moves nothing. Round trips of
over 2 s [came later](slow-disk-at-etcds-leader.md).

## Test

`tests/control/test_placing.py`. It delays only the guards' calls.

## Cost

Writes pause during the transfer.
