# An open reroute was miscounted, never ended, or hid the next

An independent test of monitoring found it.

## How it showed
Two origins that moved together gave one event that named one, and a third gave none. One vantage's move was counted for all, and hid the origin's. With one agent away, no later move was seen.
The place could contradict the example.

## Cause
An open reroute silenced its classes, and was followed at one hop of one flow. Origins were merged by a shared address.

## Fix
Each origin has its own subject, counted by a fair sample. Up to 24 flows of each move, from several vantages, are traced in turn (`monitor/panels.py`). The place is where the example parts.

## Test
`tests/monitor/test_origins.py`, `tests/monitor/test_model.py`.

## Cost
A router that turns many origins gives an event for each, up to 32. Four traces every 15 s for each origin that has moved since the map, and 12 a second at most for all.
