# An outage behind the last hop gave no event

Independent tests of monitoring, and of cases from the field, found it.

## How it showed
Targets that had answered drew "no route" or a loop from their last hop. No event came, and `pair_reachable` stayed 1.

## Cause
No sentinel went past the last Time Exceeded, and a trace counted as whole once it met the last hop.

## Fix
Rovers (`monitor/ends.py`) and watched pairs also send past the last hop, to the target's own address. `Course.is_lost` compares the ending. A host's silence counts only from a vantage that it has answered.

## Test
`test_an_outage_behind_the_last_hop_lasts_through_a_map_and_may_recur` in `tests/monitor/test_origins.py`.

## Cost
Up to 600 more sentinels a second. A last hop gets at most one every 2 s that is not expected to reach a host.
