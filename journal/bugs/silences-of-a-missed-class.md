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

Such prefixes now get a tree of their own (`planner/arrivals.py`), and lend no steps. Seed 9203 then had no
untrue silence, and 99.1% of paths for 96.9%. Two runs before the last change to the arrivals had 0 and 1 false,
and 6 and 11 untrue.

Tried, for the true branch that vouches for a false one: a silence with a rival must have been crossed from
every router before it. That made 0.06 to 0.5 points of paths `unknown` on six maps, but 3.3 on `crowded` seed
88004, which then missed its gate and had as many untrue silences. It was taken back, so that case remains.

Tried: each vantage asks at every silent router on its way. On two seeds that gave 60 and 28 unknown paths for
53 and 46, and no fewer untrue silences. It was left out.

Not tried: gaps at overdrawn routers that were never heard. Seven `field` and `rough` rounds had none.
`meridian` was not measured.

## Test

`tests/planner/test_arrivals.py` and `tests/maps/test_last_check.py`.

## Cost

The probes are in [the anycast entry](anycast-leads-unicast-astray.md).

## One branch vouched for another

A silence with a rival is now also `unknown` if a router of the hop before has no known way on toward the tree, and links lead from it round the silence to a listed
address. Applied to every router that had not crossed it, that still cost `crowded` 77105 three points: behind branches of unequal length, most routers of that hop belong to other flows.
`test_a_silence_that_only_one_branch_was_seen_to_cross_is_unknown` shows it.
