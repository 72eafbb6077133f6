# Spines that turn back behind per-packet branches of two lengths

Open. `test_every_path_crosses_per_packet_branches_of_two_lengths` is expected to fail: five of its eight seeds have 4 to 53% of their paths right.

## Cause
Where the branches differ by two hops, one flow meets the routers after them in both orders. A spine then steps back to the router before, or ends early, or a vantage's approach mixes both branches.

## What failed
| idea | seeds right, of 8 | 18 generated maps |
|---|--:|---|
| none | 3 | |
| a base's long branch may enter a tail beside its spine | 3 | not run |
| a spine that stops or turns back takes a doubted link to its last hop | 6 | no figure changed |

Neither was kept. The second helps only the drawn network, and the mixed approaches need a change to the walk.
