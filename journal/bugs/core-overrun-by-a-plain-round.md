# A plain round overran the routers where vantages meet

## Who found it

An independent tester of the budget, a model.

## How it showed

24 vantages, one tree, every default: the listed core got 109 a second and dropped 35.

## Cause

Searches named the core with a chance of 0.6, paid less than a slot, and all came true. At that
moment the sample's probes moved from hop 1 to hop 2 and named nobody. Their wide pools had been
sped up by probes that the planner had foreseen, and so let them through at once.

## Fix

A chance of a quarter pays a whole slot. Probes that name no router have pools of their own, among
them one for each step and hop and one for the fleet. A wide pool takes away only the doubt that it
can place at some router. The pool of a vantage and hop counts every reply, foreseen or not.

That was not enough with 300 vantages. A tree's own pool mixes hops, gave the core a small chance, and
left the pool of hop 2 no doubt to book. A wave at that hop drew up to 7 drops. So for probes that
name no router, the pools of a hop now count every reply and book the whole doubt.

## Test

`tests/budget/test_overruns.py`: `test_many_vantages_meet_at_one_router`, with 24, 300 and 600
vantages.

## Cost

The tree with 24 vantages takes 49 s in place of 37 at 5ea5549, with [all the new
rules](../budget/booking-rules.md) together. Virtual time, one run each.
