# A long branch spoke for probes on a short one

## Who found it
An independent test of plain rounds, on real processes.

## How it showed
Listed last hops that fail neighbour discovery lay behind a balancer with branches of one and seven routers. Five of five rounds dropped replies, 3 to 15 if it hashed flows.

## Cause
A probe was exempt from the guard if its vantage had been answered two hops further, or four behind a per-packet balancer. That reply came by the long branch.
Probes on the short one got past the last hop, and were refused in one bunch.

## Fix
The margins are gone: how far another flow has come exempts nothing. In a round, no probe is exempt toward a prefix that has needed discovery, and a silence keeps its place though a later hop answers.
A forecast no longer exempts a flow that has met silence.

The largest bunch of that network with two origins, in single rounds of virtual time. The burst is 10.

| rule | by flow, dead target | by flow, dark target | by packet, dead target |
|---|--:|--:|--:|
| before | 10 | 11 | 14 |
| no margin once the prefix has needed discovery | 3 | 11 | 6 |
| and places of their own for probes within the margin | 4 | 11 | 6, and the round did not end |
| no margin once the flow has met silence, either | 3 | 7 | 7 |
| no margin at all | 3 | 3 | 7 |
| nor a flow's own word, once the prefix has needed discovery | 3 | 3 | 3 |

The dark target's neighbours are dead. The second and fourth rules fail there because a flow's hops are all asked before the first refusal comes.

## Test
`tests/budget/test_bunched_errors.py`, with branches ten hops apart, and `tests/shard/test_discovery.py`.

## Cost
Single rounds in virtual time, before and after. That network: 119 and 127 s by flow; by packet 715 and 423 s with dead targets, and 178 and 308 s with live ones.
100 vantages with silent routers on their ways, toward two dead, dark or live targets: 647 and 660 s, 227 and 250 s, 191 and 202 s. `small` 940101 on `operators`: 412 s, and 392 s with all but the rule for silences.
