# `status` called a healthy vantage deaf

## Who found it

The lead developer, a model, watching a `meridian` round.

## How it showed

`status` said "no replies reach v068" in a round without faults. A minute later it did not. The same flag raises an alert.

## Cause

Any five unanswered probes at hops 1 to 3 counted, if the shard had no reply of that vantage for 5 s. A silent router
at one of those hops gives just that while the vantage's other probes wait for budget. This comes from reading: that
vantage's probes were not looked up.

## Fix

Only silence at the nearest hop that has answered the vantage counts. Hops 1 to 3 count while none has.

## Test

`tests/shard/test_gauges.py`.

## Cost

None: no probe changes.
