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

## One quiet sweep was too few

It came back on `field` network 105 when 8d27d780 shifted the timing. The router had lost no refusal
that the census knew of, so one quiet sweep made the end dark. Both probes of that sweep drew
nothing: by all signs the first took the only token and its reply was lost.

A router that has refused, but too seldom to show that it has tokens to spare, now needs two sweeps.
Asking for the second only under measured loss failed: the census had measured 0.08% where it was 1%.

On ten seeds of that network the census sends 0.3 to 2.1% more probes. Two `plain` rounds of 1,000
prefixes (seeds 810901 and 810902, virtual time) went from 208 to 212 s and from 210 to 204 s, with
0.8 and 0.4% more probes and 2 and 6% more hot load.

Test: `test_limited_refusals_are_heard_whichever_vantage_holds_each_end`.
