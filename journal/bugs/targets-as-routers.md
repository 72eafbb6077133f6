# Targets were published as routers, and as their own last hop

## Who found it

An independent tester of odd networks, a model.

## How it showed

Hosts that say Time Exceeded to a hop limit of 1 were their own last hop, 30 of 30. A router that
answers from the probe's destination put about 1,000 target addresses into `interfaces.parquet`.

## Cause

Any Time Exceeded counted as a router's, and its source as an interface.

## Fix

At a prefix's first Time Exceeded from the target, the shard asks the next hop limit
(`shard/meanings.py`). If the target's Port Unreachable then has one hop to spare, such replies
count as `reached`, for planners and in the map. Telling only the census was not enough: paths and
the sample still took them for hops. An address that answers only as the probe's target is no
interface.

With ICMP or TCP probes a host quotes nothing, and looks the same as a last hop that borrows its
address.

## Test

`tests/planner/test_ends.py`: `test_a_host_that_says_time_exceeded_is_no_router` and
`test_the_addresses_that_a_router_borrows_from_targets_are_no_routers`.

## Cost

One or two probes for each prefix that draws such a reply.
