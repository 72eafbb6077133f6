# A route that flapped left false last hops

## Who found it
A model that reviewed the design.

## How it showed
A router refused one site for 30 s in every 90. Three to six of 24 targets were `traced` and `agreed` at that router. An outage of 75 s did the same.

## Cause
Two looks that fell into outages made an end, whatever had answered between them. The builder never looked for replies from beyond, and ignored an alarm that no repair had followed.

## Fix
[The builder refutes ends, and the planner takes a last look](../last-hops/the-last-word-on-ends.md).

## Test
`tests/planner/test_unstable_ends.py`, `tests/maps/test_verifier.py`.

## Cost
1% more probes on `small`. A round with a dark target takes at least 85 s.
