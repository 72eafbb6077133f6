# Blocking a few prefixes left a link unwatched

An independent test of monitoring found it.

## How it showed
A reload blocked the three prefixes of 30 that a link's known flows went to. Its failure gave no event, and one that was down got no `link_up`.

## Cause
Blocked flows were dropped, and new ones went only toward the same prefixes.

## Fix
`Asker.unblocked` turns such a flow toward another prefix of its class or origin.

## Test
`test_a_link_is_watched_once_the_targets_of_its_flows_are_blocked` in `tests/monitor/test_links.py`.

## Cost
None.
