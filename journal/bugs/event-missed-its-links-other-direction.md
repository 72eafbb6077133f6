# An event missed its link's busy direction

## How it showed
On `small` with 300 prefixes and 6 agents, the busiest link's event had 30 to 40 paths where 411 changed. Paths that crossed the other way had no warning.

## Cause
One end answers from its egress, so one direction is four wires into its exits. The event was named after one of those, and counted it alone. The others were absorbed after it had been saved.

## Fix
Before a link is announced, all wires that may be of it are checked (`Wires.akin`). The lost ones go into `links`, the paths are counted over all, and the event is named after one that shows its own addresses. Paths' warnings go by `links`.

An egress address goes with the link into its router and with the one out of it. Taking both as one link made a failure `link_unused`, since the exit still worked. So such wires are inspected first, and those that work are left out.

## Test
`tests/monitor/test_paths.py`. For 11 busy links on four seeds, in virtual time, the event's paths were within 2.2% of the pairs that the next map's `diff` calls changed, and equal for ten.
Of 3,414 changed pairs 2 had no warning, and 11 unchanged ones had one.
