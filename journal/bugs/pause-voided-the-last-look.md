# A pause voided the last look after a short round

An independent test of monitoring found it, on real processes. **One case is open.**

## How it showed
An origin moved as a round of 28 s began. After the map, probing was paused for 40 s, or the agents were frozen. No `rerouted` ever came.

## Cause
The last look by the map before ended after 16 s by the clock, whether or not anything was sent.

## Fix
If no agent is there, or sentinels have waited 8 s without any result, the monitor waits and takes the look again, up to four times.

Still open, and not attempted: a monitor that starts over two minutes after the round takes no last look, as nothing records whether one was completed. That needs a stored mark.

## Test
`test_a_pause_does_not_void_the_last_look` and `test_absent_agents_do_not_void_the_last_look` in `tests/monitor/test_origins.py`. `test_a_late_successor_takes_the_last_look` is expected to fail.

## Cost
After such a stall, the new map is watched up to about two minutes later.

An independent test of this fix found that a round which starts after such a pause drops the last look too. Only the old monitor knows that it is owed. That is still open.
