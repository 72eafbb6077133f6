# One late vantage kept failed links from being reported

## How it showed
With a queue of 0.8 s toward one of 12 agents, 8 of 9 failed links had no event, while `monitoring` was true.

## Cause
The agent stayed alive and missed its slots, so its probes were booked again without end. They kept their places at the routers' gates, and every inquiry that asked it waited.

## Fix
`monitor/deliveries.py` stands between the monitor and its shard. When a vantage's oldest probe has waited 3 s, a probe of its that was quick before is sent again.
If others deliver in four further seconds and that test does not, the vantage counts as away, its waiting probes give None, and it is reported as `late`. A quick test ends that.

A plain deadline would not do: a pause holds all probes, and a tight router holds some for long. The first test was a probe to the first hop of the waiting flow.
It had no footprint and the same target, so it queued behind the silent probes that had raised the doubt. Healthy vantages passed for late, and a failed link was acquitted three times in a row.

## Test
`tests/monitor/test_absences.py`. Before, none of its two failures had an event. On real processes the three events now come in 32 to 33 s, in one run.

## Cost
One more future for each probe of the monitor, and at most one test a second for a vantage with slow probes.
