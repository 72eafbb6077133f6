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
That it exists follows from the distances: no router is at its furthest just before `k`'s furthest hop, and a flow has met a silence just before its nearer one.
No repeated flow could prove that silence, so four ways of showing it as `unknown` were tried.

| variant | right paths that were spoiled, on generated maps with 3% per-packet balancers |
|---|---|
| list the longest way, with `unknown` in its hole | 10 of 4,800 became wrong, and lost their earlier branches |
| keep the path, and add the rest of the longest way | 34 of 19,200 became wrong |
| only mark the hop, if any nearer hop of `k` follows a silence | 38 of 24,000 became `unknown` |
| only mark it, if each does | 2 of 14,400 became `unknown` |

The last gave the `unknown` hop to 147 of 162 paths on drawings of that kind. It was commit 4289209a, and was undone.
An independent test put the silent router on the longer branch instead. All 32 paths had been right, and all then had an `unknown` in the place of the router where the branches join, which had answered there.
Unless that router was also sampled at its furthest hop, the two networks give the same distances. Telling them apart takes probes at every hop of the longest way, which the planner does not send.
