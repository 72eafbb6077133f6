# An event was pinned on paths that it never touched

## Who found it
An independent test of events and live traces, on real processes.

## How it showed
Without AS numbers, every path listed one site's outage. With them, the origin's healthy site did. A failed link into a loopback marked that router's other links. `trace --event` drew such pairs.
The other way round, 8 of 12 rerouted paths lacked their event: they enter an unlisted router by other interfaces than its example.

## Cause
A field that the event left empty matched everything, and a link's near end was ignored. The pairs to trace were drawn by other rules than those of `path`.

## Fix
The prefixes that share a tree or a last hop with a measured one are touched. If they are as many as the event counts, and it was measured at one last hop or in full, no others are. Else it may touch any of its AS, or any that passes its place.
A link needs both ends, and any address that may be a router's counts as passing it. Each drawn pair must pass the test that `path` applies.

A second test found two more faults. The first version of this fix counted healthy neighbours toward an event's prefixes, and so hid a change at 20 edge routers from 24 to 30 of its 40 paths.
And an outage of two vantages was listed for the other two. If its witnesses name as many vantages as it counts, others now list it only if they pass its place.

## What is left
A change of some prefixes at several last hops is listed for all of that AS, or all that pass its place: the monitor measures only a sample.

## Test
`tests/api/test_touched_paths.py`.

## Cost
A path that may be touched reads two columns of all prefixes for that event.
