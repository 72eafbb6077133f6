# Wrong drains, delays and branches

## Who found it
An independent test of the fixes to answers, on real processes. The causes are from reading. No fix has been tried, and there is no test yet.

| how it shows | cause |
|---|---|
| The only router on the way is half listed, and answers from its egresses. Its drain strands none of 24 paths, and 13 to 16 have a `seen` way round. | `Kin.possible` takes the inventory for complete. |
| Unlisted `b m0\|m1 z`, where z answers from its loopback and has a third neighbour. Draining m0 strands all 30 paths, and truly none. This is new. | `Kin.with_twins` joins the two sides. |
| `b near\|far z e`, balanced per flow, with `far` 40 ms away. Four links have no delay, since 2c9236dc. | `_overtaken` compares round trips of different flows. |
| Per-packet ways of 1, 1 and 4 routers, then two last hops. In one round, 24 of 160 paths listed a router that they never pass, against 5 in 0.4.0. | `rebuild` probably takes other members' last hops from `scatter`. |
