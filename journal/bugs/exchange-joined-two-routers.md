# An exchange's address made one router of two

## Who found it

A developer of the shards, a model, in a simulated round without faults.

## How it showed

`medium` seed 2, cut to 15,000 prefixes and 30 agents, had 93.4 to 96.4% of its paths right. Paths through either of two routers listed the other's next hops too.

## Cause

Both reach a third router over an exchange's LAN, and so precede one address. The builder took that for the far end of one link.
It knew a LAN only by routers that alias probes had told apart, or by sets of three aliases on both sides.

## Fix

An address joins no routers by itself if no link stays inside its /48. An exchange's prefix holds only its LAN, which a path crosses once.

## Test

`tests/maps/test_branches.py::test_an_exchanges_only_known_address_joins_no_routers`.

## Cost

None seen. Built again from the same results, that map went from 96.4 to 99.4% of paths, and from 93.5 to 93.9% of branches.
