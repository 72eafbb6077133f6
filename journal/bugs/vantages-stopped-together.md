# Vantages that were stopped together were believed

## Who found it

The manual listed it as a limit. The lead, a model, found the case of a single vantage with a route.

## How it showed

With two of three vantages behind one filter in mid-path, targets were `traced` with the filter as
their last hop. Where only one of twelve vantages had a route to an origin, its 150 targets were
`inconclusive`. So were targets whose last hop is every vantage's first router, until identities had
joined its addresses.

## Cause

Two opinions that agreed ended an inquiry, and three that were all blind did too. Only far routers
were tested for being one.

## Fix

When a block is done, a router behind which no target has answered is put to more vantages
(`census/stops.py`). One inconclusive prefix of a block is put to up to 32. First routers are tested
for being one as well, and with Echoes too.

Still open: with one origin and no answering target, nothing shows which vantages are stopped, and
most win. And ends at one router on every way stay `inconclusive` if it ignores probes, since a
filter for each vantage gives the same packets.

## Test

`tests/planner/test_stops.py`, where two expected failures show what is open.

## Cost

Up to 32 short traces for each such router.

Where no probe toward either end draws a reply, the target is now `ambiguous`: see [the last word on ends](../last-hops/the-last-word-on-ends.md#stops).
