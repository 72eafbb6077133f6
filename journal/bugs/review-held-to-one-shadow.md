# A whole origin's review went through one account

## Who found it

A full-size round at 2330f6c, which sent about 100 probes a second for its last 35 minutes. A developer of the budget, a model, found the cause.

## How it showed

The census was reviewing the dark ends of the largest origin, which has 124,925 prefixes. The review was then made 600 wide, in place of 64.
But a drawn origin of 4,000 dark prefixes behind 20 last hops was still reviewed at 105 probes a second.

## Cause

A silent probe is charged to the shadow after the last router that its flow has met. To save memory, a concluded trace kept only its result past the end.
So its flow had met no router, and each silence went to the shadow of its origin, vantage and hop limit: 50 a second for all of the origin's last hops together.
The review's time grew with the origin's size, and ninefold where loss calls for the long look again. Nor were these probes booked at the last hop's own shadow.

## Fix

The trace also keeps its last router's answer.

## Test

`tests/planner/test_large_origins.py`, which failed before.

## Cost

One more result in memory for each open end. In virtual time, that drawn review takes 150 s for 340, and 265 probes a second.
An end that a successor has taken over has no such answer, so its review is as slow as before. No full-size round has run with this.
