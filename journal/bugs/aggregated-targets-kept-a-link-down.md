# Aggregated targets kept a link down

An independent test of the fixes to stand-ins found it, on real processes.

## How it showed
A link failed, the /48s behind it were replaced by their /32s, and a round ran. The link's return gave no `link_up`. Nor did a reroute or an outage close.

## Cause
The fix for a covering prefix that ended an outage dropped every such flow.

## Fix
A covering prefix's flow may find a link, and can show its relapse only once it has crossed it. It stands in for a reroute if the map has it surely take the new way, and for an outage if the map has it stop at the same router.

## Test
`test_a_change_ends_although_its_targets_have_been_aggregated` and `test_an_outage_ends_with_a_covering_prefix_that_has_had_it_too` in `tests/monitor/test_stand_ins.py`.

## Cost
None.
