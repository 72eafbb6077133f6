# Agents that joined late were never asked as witnesses

## Who found it

An independent tester of faults, a model.

## How it showed

A provider dropped the probes of two of four vantages. The other two joined 40 s into the round, long before its end.
All 8 targets behind the provider were published as ending at its filter, and the map was not `partial`.

## Cause

Witnesses were drawn from the vantages that were there, and a last hop that they did not get past was cleared for good.
The shard began again only if one vantage had been quite alone.

## Fix

When a last hop is cleared while vantages are away, and those present are too few to do without them, the shard saves
up to 32 of its prefixes and who was away (`unasked`). At its end, and while it waits for other shards, it puts those ends to whoever is back.
It begins again only if one of them gets past a last hop. So an ordinary restart costs a few traces, and none if more than 32 vantages, and most of the fleet, stayed.

Left open: an agent that never returns, or that was there but cut off, is not asked later. Nor is any in a shard's third pass.

## Test

`tests/shard/test_late_witnesses.py`. Six of its nine cases failed before, two of them with a shard's crash. The others are controls.
`tests/maps/test_build.py` lists the new table among those that a map does not keep.

## Cost

None in a round without absences. Otherwise a trace from each returning vantage for each such last hop, or up to 32 where few return, and another pass if a stop is found.
