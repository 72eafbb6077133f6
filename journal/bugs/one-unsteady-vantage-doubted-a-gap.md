# One vantage behind a per-packet balancer put a gap in doubt for all

Found while looking for why `small` `plain` 723 had 92% of its paths right.

## How it showed

A true gap was `rate_limited`, and 3.7% of the paths had `unknown` there.

## Cause

That vantage's packets came by ways of several lengths. So the routers beside the silent one seemed to lose replies, and to lie in its place.

## Fix

Sightings by vantages that have seen the gap's near router waver do not count against a steady vantage's, unless the router has a learned limit. Built again, that map has the 11 links across the gap that it had doubted.

## Test

`test_nor_is_a_router_that_only_a_vantage_behind_such_a_balancer_has_seen_there` in `tests/maps/test_links.py`.

## Cost

None in probes.
