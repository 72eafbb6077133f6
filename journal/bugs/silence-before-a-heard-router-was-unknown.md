# A true silence was unknown because the pair had probed it

## Who found it
CI, once a change to pacing had redrawn a test's flows.

## How it showed
One of 24 paths had `unknown` for a silent router, though the same pair had heard the expected router two hops further on.

## Cause
A pair's unanswered probe, with no later reply in the same flow, put a planned silence in doubt. The other rules about such dead ends already hold only past the pair's furthest reply.

## Fix
This one now holds only past the furthest reply that fits the path. Nearer, the silence is judged as if the pair had not probed it, and is not marked as met. No panel has counted false silences since.

A first version took any further reply for enough, even a stranger's. The test of broken-off flows in `tests/maps/test_paths.py` refused that.

## Test
`tests/maps/test_per_packet.py`, the silent router where the branches merge, on its second seed.

## Cost
None.
