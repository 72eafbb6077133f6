# A class had no retrace left when its route changed

Known from our own rounds at 50 times `churn`. Reduced, and still open.

## How it showed

`small` 12 had 791 of 36,000 paths that mixed two states, and 94.3% right, in virtual time.

## Cause

In a sample of 108 such paths, 98 were in two classes that had been traced again twice before their routes changed. Nine were lent a link that came up after their trees were finished.

## Fix

A prefix may be traced again six times, of which two for causes other than a move. One class's vantages may walk again as often, where a second change used to cost the whole class a trace.
A shard that has seen a change closes by asking each interface that it has not heard lately, so a link that fails with nothing in its place is not lent. That round then had 34 mixed paths, and 99.5% right.

Nor is a link lent that only second traces have met. Eight of nine sampled mixed paths had one, all from one vantage. With the map built again, 1,000 of that vantage's paths had none.

## What is left

- A class that changes in each of seven traces. Leaving it without paths was not built: a flapping link would then cost the map whole origins.
- A change that a finished tree's check does not see. Seed 7204, with 700 prefixes, two shards and faults, had 8 mixed paths of 8,400. A bundle lost a link just as its tree ended.
  Its reopened proofs then wavered and passed for a per-packet balancer's, which left 98.8% of the links. Accepting a proof that wavers only afterwards would also accept lucky impostors.
- A link that comes up during the first traces can be lent to earlier ones. Lending by time would take true branches from the first trees of every round.

## Test

`test_and_so_does_a_third` and `test_a_link_that_fails_with_nothing_in_its_place_is_lent_to_no_later_tree` in `tests/planner/test_rerouting.py`,
and `test_nor_a_link_that_only_a_second_trace_has_met` in `tests/maps/test_displacements.py`.

## Cost

Seed 12 took 792 s and 817,000 probes, against 844 s and 809,000. A class that keeps moving can now be traced seven times in place of three.
