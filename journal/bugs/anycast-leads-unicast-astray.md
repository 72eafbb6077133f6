# One anycast prefix sent its origin's other paths to the wrong site

## Who found it

An independent tester of the map's truth, a model.

## How it showed

33 to 183 of 384 unicast paths were wrong, many ending at the other site against the map's own last hops.

## Cause

Any two addresses at which one prefix's paths ended were taken for one router, and all prefixes behind either
got that prefix's tree.

## Fix

Prefixes are tested before they join a tree (`planner/arrivals.py`): do they meet the same address at the same
hop from the same vantage? Those that do not get a tree of their own. The wider cause is in [the joined last
hops](last-hops-joined.md).

A first version tested only trees with several ends and gave strangers a tail. It left 6 and 30 of 384 wrong: a
prefix also joined a tree with one end, through the false router.

## Test

`tests/planner/test_path_ends.py::test_a_prefix_that_ends_at_two_sites_leads_no_prefix_of_one`. The tester's two
networks now have 0 of 384 wrong.

## Cost

10,000 to 27,000 probes on `small`, 5 to 13% of a round, mostly at last hops. Unbounded, they made a round with
a last hop of 2 replies a second over ten times as long, so a hot one now gets one for each prefix until a
difference shows.
