# A fall in latency just before a new monitor gave no event

A review of the fixes to monitoring found it.

## How it showed
The fall went unreported, and the return to the mapped round trip opened an event.

## Cause
The map had one reply, which may have been late, so it could show no fall.

## Fix
A round times each watched pair eight times, and the map keeps the spread. Four would not do: where one reply in five is late, all would be for one pair in 625.

## Test
`test_a_fall_before_the_monitors_first_timing_is_an_event` in `tests/monitor/test_latency.py`.

## Cost
Seven probes and at least 3.5 s more for each watched pair in a round, and the optional table `target_spreads` in its index.
