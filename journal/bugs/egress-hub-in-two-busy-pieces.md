# An egress hub ran at twice its share

In a full-size round on separate machines, an unlisted hub of 71 addresses peaked at 108 a second, and dropped 23 replies over six minutes. It answers from its egresses, and has one fragment counter.

No map was kept, so the cause is inferred. In a simulation of 120 of its origins, the counter had tied it into several identities before they were compared, and some of its pieces did not look like egresses.
From 1,000 replies on, two identities shared slots only if both did.

Now one is enough, if Echoes put both in one place and they give like alias signals. The simulation did not overrun it, so only `tests/aliases/test_hosts.py` shows the change.

## Still open
A warm round of 30,000 prefixes at d8af69cd dropped 3 replies at such a hub, with a peak of 111, nearly all proofs. Its last map had put 12% of the hub's replies into two other routers' identities,
and neither had the hub as its host. The rule above cannot reach those. [Unlike replies now count against such merges](hub-merged-into-strangers.md), but that round was not repeated. Not tried: scaling a warm start by the last round's hottest load.
