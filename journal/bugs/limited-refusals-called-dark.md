# A refusal that its router had no token for was published as dark

## Who found it

The audit's new check of `ending`.

## How it showed

Behind last hops that send one Unreachable a second, 10 of 240 targets ended `dark`. With late
Unreachables, about one in each `field` round did.

## Cause

A dark end was asked again only if a router further on had lost replies, and then without waiting
for neighbour discovery.

## Fix

Each refusal puts its router's dark ends in doubt until it has a token again. At a router that has
lost refusals they need six quiet sweeps, which wait for late ones.

## Test

`tests/cases/test_limits.py`: `test_unreachables_have_a_limit_of_their_own`.
`tests/planner/test_ends.py`: `test_late_refusals_with_a_limit_of_their_own_are_all_heard`.

## Cost

Two more probes for each dark target whose last hop refuses others. The time was not measured.
