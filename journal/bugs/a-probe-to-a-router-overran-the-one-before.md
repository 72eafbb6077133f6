# A probe to a router overran the one before it

A listed router of 4 replies a second, with `toward` and `after`, dropped one or two probes in 6 of 20 drawn rounds. Before the planner got faster it did so in 4 of 20. The test's one seed had hidden it.

## Cause
To tell which of two last hops is the further, a vantage probes toward the other's address, and walks back if that is silent. `toward` lists customers' prefixes and no routers' addresses, so these probes paid nothing at the placed router.

## Fix
A place remembers the addresses heard behind it. A probe to one of them pays a slot at each hop where its vantage has met the router. None of the 20 rounds drops a probe now. They take 254 s on average, for 245.

## Test
`test_nor_by_probes_to_the_routers_behind_it` in `tests/budget/test_places.py`.
