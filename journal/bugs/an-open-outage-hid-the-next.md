# An open outage was miscounted, never ended, or hid the next

An independent test of monitoring found it.

## How it showed
One withdrawn prefix of 20 was called the whole origin, whose real outage then gave no event. An origin that came back by a shorter way got no `reachable`, and its next outage no event.

## Cause
The share came from traces of which nearly half went to the suspect on purpose. An open origin was not looked at again, but for one probe at the old hop limit.

## Fix
`monitor/reach.py` counts by a fixed, fair sample. The lost and the whole flows are traced in turn, and any that changes sides brings a new survey and event.

An independent test of this fix found four faults in it. A stop at a new address passed for a return, and so did a further vantage's
longer way: a witness now has the hop at which its own flow stopped. A healthy prefix's usual refusal passed for an outage on a map
that ended before it. And refusals that a rate limit dropped passed for dark ends, so such flows are traced again, one at a time.

## Test
`tests/monitor/test_origins.py`, `tests/monitor/test_model.py`.

## Cost
Some 35 traces for an event, where there were 10. Four traces every 15 s for each open outage, and 12 a second at most for all.
