# Spines that turn back behind per-packet branches of two lengths

The audit found it. In `test_every_path_crosses_per_packet_branches_of_two_lengths`, five of eight seeds had 4 to 53% of their paths right.

## Cause
Where the branches differ by two hops, one flow meets the routers after them in both orders. A spine then steps back to the router before, or ends early, or a vantage's approach mixes both branches.

## What failed
| idea | seeds right, of 8 | 18 generated maps |
|---|--:|---|
| none | 3 | |
| a base's long branch may enter a tail beside its spine | 3 | not run |
| a spine that stops or turns back takes a doubted link to its last hop | 6 | no figure changed |

Neither was kept. The second helps only the drawn network, and the mixed approaches need a change to the walk.

## Fix
The map now keeps how far past the last steady routers each address answered, toward each tree and from any vantage. A path that has no end, or whose spine misses its last hop, is rebuilt from those.
A silence that could not be repeated there is `unknown`, and no longer takes the other hops with it. All eight seeds are right, and with answering routers on the long branch 142 of 144 paths are, from 71. It costs no probes.

Rebuilding every path with an unproved silence, or that goes on past its last hop, spoiled up to 24 of 4,800 paths on generated maps, and was not kept.

## What is left
A silent router after such branches is hidden by the other branch's answers. A vantage right behind the balancer still gets mixed approaches: `small` 723 has about 160 such paths in 4,800, as before.
Listing all of a router's rival addresses mended 2 of them.

On the drawing, such a path reads `x join|s t join|k edge`. Each address does answer at its hop, and only the silent router is lacking. At both of its distances about half the probes are answered, by the other branch.
That it exists follows from the distances alone: the routers after the branches each have two, and none has those between `join`'s and `k`'s. No fix that lists it was tried, since no repeated flow could prove that silence.
