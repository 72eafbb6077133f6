# Last hops that limit only Unreachables are overrun in a second round too (open)

## Who found it

A developer of the budget, a model.

## How it showed

Three last hops refuse all their targets, at 1 a second. With their limits known from the first round, they dropped 8 to 12% of their requests in the second, in virtual time.

## Cause

Nearly all drops come in the first 15 s. The census's first probes name no router, so nothing books them at the limit until their pools have learned where they land.

## Fix

None. Two were tried, on two seeds: taking such a router to refuse any probe from the start gave 9.0 and 9.6%, and marking its chances up as well gave 3.8 and 9.4%.
Not tried: booking each prefix's probes at its last hop in the last map, where that has a learned limit.

## Test

`tests/budget/test_overruns.py::test_last_hops_that_limit_only_unreachables_are_spared_in_the_next_round`, which is expected to fail.

## Cost

None.
