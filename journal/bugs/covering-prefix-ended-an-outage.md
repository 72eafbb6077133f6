# A covering prefix ended an outage

An independent test of the monitoring fixes found it, on real processes.

## How it showed
The targets were one AS's /48 and another's covering /32. The /48 was cut off, and then taken from the targets. After a round it was "reachable again".

## Cause
A witness was tied to a new map's prefix by the longest match of its target. Since b5c8825a, that prefix's host stood in for a replaced one. The witnesses of links and reroutes were tied the same way.

## Fix
`Baseline.flow_of` accepts a prefix only if it still has that target. A witness names its prefix, and only that one's new host may stand in.
`monitor/stand_ins.py` now holds every choice of a stand-in whose failure counts as evidence.

## Test
`test_a_covering_prefix_ends_no_outage` in `tests/monitor/test_stand_ins.py`.

## Cost
Witnesses have one more field. Of an earlier release's event, only the example's prefix outlasts a change of host.
