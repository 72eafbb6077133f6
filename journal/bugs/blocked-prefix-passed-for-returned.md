# A blocked prefix passed for returned, or held an outage open

An independent test of the clients and connectors found it, by reading.

## How it showed
Two prefixes were lost, and one was then blocked. When the other returned, `reachable` counted both. If only some vantages had lost them, it never came.

## Cause
Flows that could not be asked were all dropped from an outage of everyone's, and all kept in any other.

## Fix
Once nothing that can be asked is lost, blocked flows hold nothing open. The closing event counts and names only what was seen to return.

## Test
`test_a_blocked_prefix_neither_returns_with_the_others_nor_holds_them_back` in `tests/monitor/test_stand_ins.py`.

## Cost
None.
