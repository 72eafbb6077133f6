# A block hid a failed branch

An independent test of the clients and connectors found it.

## How it showed
With most prefixes behind a balancer blocked, a failed branch gave no event, or one for the link behind it.

## Cause
Blocked flows were replaced only by those whose paths have no other branch.

## Fix
Otherwise the same vantages probe other prefixes of the same classes. New flows then search for the branch, as they do before any `link_down`.

## Test
`test_a_link_is_watched_once_the_targets_of_its_flows_are_blocked` in `tests/monitor/test_links.py`.

## Cost
None.
