# Only its length told whether a dark outage had ended

A review of the fixes to monitoring found it.

## How it showed
A long detour to the router that dropped the traffic gave `reachable`. A return by a shorter way gave none.

## Cause
Both traces fall silent after an address that the map lacks.

## Fix
The last router's old address is traced. If that trace passes the new address, the outage goes on. If it ends at that hop, after the same router, the origin is back.
A silent end must repeat, and must not befall a trace toward the router that dropped, since a filter would end both.

## Test
The first two tests in `tests/monitor/test_returns.py`.

## Cost
Up to 12 probes for each new last address, and again at each look while they settle nothing.
