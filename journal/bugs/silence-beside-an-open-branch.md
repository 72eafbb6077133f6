# Members got their tree's silence, though a listed branch answered there

## Who found it
A panel of tiny simulated rounds. At 74e04de6:
`python -m bench.draws small --seed 8114 --profile operators --set prefixes=600 --set routers=350 --set origins=25 --set from_egress_to_destination=0.05`.

## How it showed
10 false silent hops in 7,200 paths: from two vantages to five members of one tree.

## Cause
The tree was traced to an engineered prefix, and its five other members were of another class. Both vantages had truly met the silence toward the tree's prefix, which placed it for all members.

The members' true way was in the graph too, as a branch that is not known to its end. Only a whole flow can be listed, so the silent one was. The open branch's router at that hop was hidden,
and its routers before and after were listed around the silence.

## Fix
Where a router answers on an open branch, only the pair's own results place a silence. Otherwise the hop is `unknown`. That map now has no false silent hop, and 4 untrue ones in wrong paths for 12.

The members are still in the wrong tree, and their paths wrong. Why membership kept them there was not examined.

Tried: the same for any branch that answers at that hop. Of 40,000 paths of a map with 400,000 prefixes, 1,396 then had an unknown hop, for 215.

## Test
`tests/maps/test_doubts.py`, the open branch.

## Cost
On that large map 239 paths have an unknown hop, for 215: at most 0.06 points. Five tiny maps lost 1, 2, 0, 0 and 0 right paths of 7,200.

## What remains
This does not mend the case in which [a true branch vouches for a false one's silence](silences-of-a-missed-class.md). At fd114805, `small` seed 86 with
`agents=120 prefixes=6000 origins=2 routers=1200 answering=0.95 looping=0 unreachable=0.01 largest_last_hop=0.1` passed its audit, but 40,000 other random pairs had one such hop, with this fix and without.
From `v104` to `3fff:0:1e5e::/48`, a false branch that is one hop longer puts the silence at hop 8. It is truly at 6 or 7, and the true branches' routers flank it.
