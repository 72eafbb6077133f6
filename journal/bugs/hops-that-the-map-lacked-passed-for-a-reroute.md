# Hops that the map lacked passed for a reroute

The test against random changes found it, in one run.

## How it showed
At d44afda6, `python -m tests.monitor.test_model 5005 5005` gave `rerouted` for two paths of an origin whose route had not changed, at a vantage's first hop, and closed it six minutes later.

## Cause
A reroute needed a changed answer and a new hop that no link explains, but not in one place. That map lacked the pair's first three hops, and a link that had returned changed the answers from the fifth on.
So any gap in a path, such as a router that was silent in the round or a missing branch, could turn a link's change elsewhere into a reroute.

## Fix
New hops count for a reroute only if their own stretch shows one: it has replaced a router that the round heard from that flow, or has another length.

## Test
`test_hops_that_the_map_lacks_make_no_reroute_of_a_failed_link` in `tests/monitor/test_overlaps.py`, with the gap before the link, behind it and at the end. Each gave three false events.

## Cost
A flow that the round did not hear in the changed stretch no longer shows a reroute of equal length. Those that it heard there do.
