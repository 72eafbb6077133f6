# A reload that listed a router split it, and its new budget was overrun

## Who found it

An independent tester of the operator's tools, a model.

## How it showed

A router of four confirmed aliases was listed by one of them at 20 a second, in mid-round. It then sent up to 58 replies a second for the rest of the round.
A new first row for a router that was already listed did the same.

## Cause

The calendar moved the listed addresses to the router's account. Their aliases stayed behind at the default budget, since the keeper's
identities were still built on the old inventory. The keeper gave way to a successor only if an address had left its router.

## Fix

It gives way whenever the listed addresses change. Until its successor has weighed the evidence again, a saved identity with a listed address is that router.
The successor also takes that router's learned limits out of the map.

## Test

In `tests/shard/test_delisting.py`, `test_a_router_that_is_listed_in_mid_round_stays_whole` and the test of a learned limit.
`test_a_keeper_gives_way_only_when_the_listed_addresses_change` replaces a test that had the keeper stay in two of these cases, which was the bug.

On real processes, the two cases now reach 13 and 10 replies a second.

## Cost

Such a reload stops probing for as long as a failover of the keeper. One that changes only budgets does not.
