# False silent hops from a missed routing class, or beside a true branch

## Who found it

The project's own records.

## How it showed

`small` seed 9203 had 14 false silent hops in 10,000 paths, and 50 more untrue ones in wrong paths. On
`meridian` a true branch vouched for a false one's silence.

## Cause

A class that parted from the others inside the last network was never tested there. Its prefixes got the tree's
silence, and lent the tree their own hops to flank it. One router's crossing excused a silence for all routers
of the hop before.

## Fix

Such prefixes now get a tree of their own (`planner/arrivals.py`), and lend no steps. A silence with a rival
must have been crossed from every router before it, or be met by the vantage. Seed 9203 then had no untrue
silence, and 99.1% of paths for 96.9%. Two runs before the last change to the arrivals had 0 and 1 false, and 6
and 11 untrue.

Tried: each vantage asks at every silent router on its way. On two seeds that gave 60 and 28 unknown paths for
53 and 46, and no fewer untrue silences. It was left out.

Not tried: gaps at overdrawn routers that were never heard. Five `field` and `rough` rounds had none. `meridian`
was not measured.

## Test

`tests/planner/test_arrivals.py` and `tests/maps/test_last_check.py`. In `tests/maps/test_branches.py`, two
silences beside an answering branch are now `unknown` until the vantage has met them, and the test checks both.

## Cost

The stricter rule makes 0.06 to 0.4 points of paths `unknown` on five `small` maps. The probes are in [the
anycast entry](anycast-leads-unicast-astray.md).
