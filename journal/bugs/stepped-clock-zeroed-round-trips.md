# A step of an agent's wall clock gave round trips of 0 ms

## Who found it

An independent tester of the fleet under stress, a model.

## How it showed

`path` showed 0.0 ms for a hop that was 210 ms away.

## Cause

The kernel stamps packets by the wall clock. Stamps were converted with the offset after a step, though the reply had come before it.
A pause between the readings of the two clocks did the same on a smaller scale.

## Fix

A packet came after the socket was last empty, under one of the offsets seen since. It gets the latest time that fits, or else the time of reading.
Doing without stamps would add the agent's hold, up to 0.3 s, to round trips.

## Test

`tests/agent/test_stamps.py`.

## Cost

A step that is smaller than a reply's wait in the socket can lengthen its round trip by that step. Two such steps within one wait can still shorten it by one of them.
