# A vantage's policer passed for an outage

A vantage that lets in 3 replies a second gave `partly unreachable` in 6 of 24 runs of 330 s, with nothing changed.

## Cause
Its lost replies began loss tallies on its watched pairs, which used up the policer. Whole traces then drew no reply, twice.
One answer to six controls was enough to show that the vantage still heard.

## Fix
An outage that rests on silence alone, and on no router at which two vantages stop, takes one more test (`Asker.stays_silent`).
Eight probes past the trace's end and eight to hops that have just answered go at random times. None of the first may be answered, and five of the others must.
That costs such an event about 5 s, and one that only a vantage with heavy loss sees comes late. The tallies still use up the policer.
[A stricter proof](silence-passed-for-an-outage.md) has since taken its place.

## Test
`test_a_policer_at_a_vantage_is_no_outage` in `tests/monitor/test_origins.py`.
