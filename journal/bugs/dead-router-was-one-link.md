# A dead router was reported as one of its links

## How it showed
A listed Linux router lost four links, and gave one `link_down` that "may be idle". Its other links passed for idled by that one.

## Fix
Before a link is named, the routers at the ends of the lost links are examined (`monitor/inquests.py`). One is dead if all links into it are lost, two neighbours have been heard since, none of its addresses answers, and that silence tells:

- it answered this monitor's Echo Request earlier,
- flows are dropped at two neighbours, or
- the traces to its addresses are refused or end early, while a neighbour's address in the same network is still routed.

If all traces end at its only upstream neighbour, that shows just one link, as on static routes.

The first version passed on drawn networks and failed on Linux. The router had not been greeted in time, and a neighbour's Address Unreachable comes after 3 s, when the probe had been given up.
Greetings are now tried three times, and these traces wait 3.5 s past the last router.

## Test
`tests/monitor/test_drains.py`, with both ways of routing links' addresses, and with routers that answer or do not.

## Cost
One Echo Request for each busy router when a monitor starts, three if it is silent. Up to ten short traces for a router that has lost all its links.
