# A successor took an outage for the paths' end

## Who found it

An independent tester of the core, a model.

## How it showed

For 25 s no probe got past hop 3, and the shard was replaced meanwhile. A quarter of the paths stopped short or had
`unknown` hops, in a map that was not `partial`.

## Cause

Only the far replies that one process had seen told an outage from an end. A successor had none, so it asked the
gateway, which answered.

## Fix

It takes each vantage's mean distance, and the latest far replies, from the saved results.

Two things are still open:

- An outage beyond that mean distance: see [far-outage-is-not-waited-out.md](far-outage-is-not-waited-out.md).
- A successor reuses the sample's saved silences, of which the last may be an outage's. This is from reading alone.

## Test

`tests/shard/test_deep_outages.py`, where the first is an expected failure.

## Cost

None without a takeover. A successor groups its saved results once, and may wait 40 s for routers that a route change has
taken away.
