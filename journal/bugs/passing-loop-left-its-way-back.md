# A loop that passed left its way back as a link

Found by the audit, once it judged links by interface and direction.

## How it showed

Probes looped for 30 s. The prefixes were traced again, but `links.parquet` kept the step by which the loop had turned back.

## Cause

A link that was proved stays, even once its results are outdated, since it may only have failed.

## Fix

Such a link is doubtful if it closes a loop of two or three addresses, and no current flow has met it.

A round at 150 times `churn` (160 prefixes, seed 83003, with faults) still kept one, since the loop had passed before its other direction was proved.
So it is doubtful too if its ends share a subnet, and the near one has another successor, which an egress address would not.

## Test

`test_the_map_keeps_nothing_of_an_outage`, in `tests/planner/test_passing_ends.py`, and `test_unless_it_leads_back_over_the_link_that_it_came_by` in `tests/maps/test_links.py`.

## Cost

A failed link between two routers that answer from loopbacks can be doubtful too, if its prefix was traced again.
