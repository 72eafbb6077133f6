# Probes to a router's own address were not booked there

## Who found it

An independent tester of the budget, a model.

## How it showed

A hitlist of a listed router's interfaces drew twice its rate, in errors or in Echo Requests. Live
traces to its loopback showed false silent hops.

## Cause

Every Unreachable from the traced address was taken for a host's, and only alias probes passed the
timeline for Echoes.

## Fix

Each probe to a listed address, or to one that has answered as a router, pays a whole slot there,
and an Echo Request also takes the timeline for Echoes. Its errors are that router's.

## Test

`tests/budget/test_overruns.py`: `test_the_targets_are_a_routers_own_addresses`.
`tests/shard/test_between_rounds.py`: `test_live_traces_to_a_routers_own_address_keep_its_budget`.

## Cost

The test's network takes 108 s in place of 23 at 5ea5549, with [all the new rules](../budget/booking-rules.md)
together. Virtual time, one run each. Probes that expire before the router pay too.
