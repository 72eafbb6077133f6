# An egress hub ran at twice its share

In a full-size round on separate machines, an unlisted hub of 71 addresses peaked at 108 a second, and dropped 23 replies over six minutes. It answers from its egresses, and has one fragment counter.

No map was kept, so the cause is inferred. In a simulation of 120 of its origins, the counter had tied it into several identities before they were compared, and some of its pieces did not look like egresses.
From 1,000 replies on, two identities shared slots only if both did.

Now one is enough, if Echoes put both in one place and they give like alias signals. The simulation did not overrun it, so only `tests/aliases/test_hosts.py` shows the change.
