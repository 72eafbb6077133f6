# A leader whose disk hung kept its role while the others only stalled

## Who found it

An independent tester of the core's changes, a model.

## How it showed

Two replicas were paused for 0.6 s in every 0.9 s, and the leader's disk was frozen. No map was published in 75 s. Before [stalls cost a role](stuttering-replica.md), it took 11 s.

## Cause

A replica that stalls called itself unfit, like one that cannot work, and a role is given up only to one that is fit.

## Fix

It calls itself slow. One that cannot work yields to a slow one, and a slow one only to a fit one.

## Test

The last three tests in `tests/coordinator/test_fitness.py`.

## Cost

None.
