# `diff` and `history` took real changes for balancers

## Who found it

An independent tester of the clients, a model.

## How it showed

A move from one provider to another was "the same, but for balancers", if other prefixes used both. One anycast prefix hid every move between its sites' routers.

## Cause

Any two equally long ways that both rounds saw passed for a diamond. Two ends of one prefix, which the planner ties only to share a budget, passed for branches.

## Fix

Either counts as a balancer's only if one vantage met both toward one prefix. If a prefix's vantage has left, its last hops are compared from the new one.
A last hop that answers as the target names no router, so it shows no move; a fourth test, which failed before, has that.

## Test

`tests/maps/test_diff.py`: the tests of anycast sites, of a change of provider and of a vantage that has left. All three failed before.

Two older tests had drawn exactly these changes, and expected none. Their drawings now have a second flow that makes a true balancer. Their assertions are unchanged.

## Cost

On four networks of 600 prefixes, unchanged and evolved, every count of `diff` stayed the same. A comparison that meets such a pair sorts each map's replies once, at 8 bytes each; that was not timed at full size.
