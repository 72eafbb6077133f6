# Closing checks overran a router in pieces

`hopfleet simulate --profile narrow --seed 920118` at a8956702 asked an unlisted last hop 110 times in a second. It answers from its egresses, and the map had its nine addresses as six routers.

## Cause
When a round closes, all vantages' checks of a looping prefix begin together. Their probes named no router, and 57 of them met at that one in half a second.

## Fix
They are booked at the prefix's last hop, with a chance of a half. That burst is gone.

## Open
The same round still peaks at 101, with a chance of 0.9 too. Earlier in it, searches and proofs drew 49 and 50 replies from that router in two half seconds, which is probably that peak.
So its pieces together get about twice a share. The [faster slow start](../budget/filling-the-share.md) is the likely cause; that was not tested. The release overran no router in the same [96 rounds](../speed/fewer-probes-panel.md).

## Test
`test_its_blind_probes_are_booked_at_the_last_hop` in `tests/planner/test_explanations.py`. The open part has none.
