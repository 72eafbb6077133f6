# A silent per-packet branch passed for a rate limit

## How it showed
`small` seed 202002 had 92% of its paths right. Nearly all paths of one vantage began with two `unknown` hops.

## Cause
Its gateway balances per packet over a silent router and one that answers. The second seemed to lose most replies, so the builder took it for a limited router, and doubted the gap.

## Fix
Losses do not count against a router right after which flows begin to waver. A learned limit still does. The same results then gave 99.6%.

A limited router that is itself a per-packet balancer looks the same, and now needs a learned limit to put a gap in doubt.

## Test
`test_a_per_packet_branch_beside_a_silent_one_is_not_taken_for_a_limited_router` in `tests/maps/test_links.py`.
