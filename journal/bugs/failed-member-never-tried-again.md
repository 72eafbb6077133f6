# One failed disk and one exit of another member's etcd stopped the fleet for good

## Who found it

An independent tester of the core, a model.

## How it showed

a's disk went read-only, and the fleet went on. Then b's disk was full for 2 s, and its etcd ended once. Nothing worked from then on,
not even once a was mended.

## Cause

b stayed marked as failed until it was run, and every plan took a in its place. a had given up its vote before it found that it could not
empty its directory. So once mended it started in a learner's seat, with no mark of that, and the two that ran waited for a leader for ever.

## Fix

A member drops its mark after 20 s of waiting, in a new [attempt](all-restart-beside-a-broken-link.md). A member tries a write before it gives up its vote.
And whatever the cause, members that have had no leader 45 s after their plan stop, if another that hears them all is waiting.

## Test

In `tests/control/test_hindered_restarts.py`, the tests of a member that failed once, of one in a learner's seat, and of one that keeps its seat.

## Cost

Such a fleet stands for about 25 s.
