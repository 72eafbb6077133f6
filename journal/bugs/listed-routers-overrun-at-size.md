# Whole rounds overran listed routers of few links

## Who found it

An independent check on networks that the project's generator did not make, run by a model.

## How it showed

With 600 vantages and 2 million prefixes, 58 routers were overrun, all but one of them listed. Four
of seven such networks had overruns.

## Cause

Those networks are not at hand, so this is inferred. Generated networks list only hubs, and other
routers' allowances hid the waves. With every router listed, one block's grafts drew 82 a second
from a router of 9 interfaces that none of them had named. A narrow pool doubled its rate about once
a second, although its probes are alike only as far as the planner can tell.

## Fix

A narrow pool's rate grows only with the root of its results, and [the other
rules](../budget/booking-rules.md) apply. With 300 vantages and all 2,000 routers listed, the highest peak
fell from 82 to 49.

## Test

`tests/budget/test_overruns.py`: `test_many_vantages_meet_at_one_router`. No test has the size at
which it showed.

## Cost

That network takes 281 s in place of 127 at 5ea5549, with [all the new rules](../budget/booking-rules.md)
together. Virtual time, one run each.
