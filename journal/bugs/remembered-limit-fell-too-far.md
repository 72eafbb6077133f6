# A router of 2 a second was overrun in a second round

## Who found it

A developer of the budget, a model, while adding [the middle rungs](limit-between-rungs.md).

## How it showed

On some seeds such routers dropped 2 to 4% of their requests in a second round.

## Cause

A new round knows a router's limit, but not what it has outrun. Two misses sent it from 4 or 10 a second straight to 1. Its trial there asked it 5 times a second, and caused most of the drops.

## Fix

A router with an earlier round's limit goes down by every rung.

## Test

`tests/budget/test_overruns.py::test_an_unlisted_router_of_two_a_second_is_spared_whatever_flows_are_drawn`, which was an expected failure.

## Cost

Second rounds of 16 seeds dropped 1.3% or less, and 13 of them nothing. They took 135 to 394 s of virtual time. One that took 409 s before took 355.
