# `latency` came from one reply, and from the wrong machine

Independent tests of monitoring, and of cases from the field, found it.

## How it showed
Routers that answered one probe in five late gave 6 events for 54 pairs. A last hop that was slow to answer gave one, and a slower last link none.

## Cause
The baseline was the round's only reply, from the last router.

## Fix
The target is timed if it answers, and the map keeps that time. One reply can show a rise, but no fall. A monitor takes its own baseline, and a change must exceed three times the spread.

At first the baseline's spread counted against a rise too. A baseline that was taken across the change then hid it for good.

## Test
`tests/monitor/test_latency.py`.

## Cost
Eight probes for each pair when a monitor starts, three pairs at a time.
