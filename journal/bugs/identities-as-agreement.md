# A warm round took a blackhole and the true last hop for one router

## Who found it

An independent tester of the fixes, a model.

## How it showed

A provider dropped half of an origin's prefixes for one vantage, and in the next round the rest. 28
of 96 targets were then `traced` at its router.

## Cause

Two ends of one prefix's paths share a budget identity, which the next round remembers. The census
let two opinions agree by identity.

## Fix

Opinions agree only on one address. Different ones go to a third vantage, once for each pair.
Identities count only where every view is set aside. Where two views each pass the other's end, as
behind per-packet branches, the router at which paths usually end wins.

## Test

`tests/planner/test_ends.py`: `test_one_budget_identity_is_no_agreement`.

## Cost

A third opinion for each pair of a last hop's addresses. Not measured.
