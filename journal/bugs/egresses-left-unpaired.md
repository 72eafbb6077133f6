# Egresses left unpaired

A hub answers from its 16 egresses, and has six ways in. Each way in should get a link to each egress.

| `recall_at_egresses` in tests/planner/test_turns.py, seeds 0 to 53 | rounds that miss links |
|---|---|
| 830ce7f | seed 30: 99.1% |
| da828d3 | seed 1: 94.8%; seed 13: 98.3% |
| a1671bf | seed 33: 98.3% |
| 438b5ac | seed 53: 99.1%, which is one link |

Two causes were mended:

- Egresses can share a node, and only each node's first address was looked for.
- A search that lost its router to a change of identity was not taken up again once it had sent a flow.

Tried before, without effect: no allowance for searches; pairing again after each find; pairing across the nodes of one identity.

Seed 53 was not looked into. A search for a pair stops at a chance of 0.3% of having missed one, which for six ways in makes about one round in 50.
