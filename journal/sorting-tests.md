# Why a routing class was missed

On tiny networks in which every origin engineers some prefixes, whole classes stayed in the wrong tree. A log of
every test toward a true stranger, beside the true paths, showed two early exits that threw the evidence away.

| the test saw | it concluded | now |
|---|---|---|
| all the stranger's flows at one router, all the tree's at another, and both follow the same router | two branches of one balancer | only if the tree's own flows vary. Otherwise the test goes on to 8 and 21 flows |
| all the stranger's flows already past the door, and a third of the tree's too, by a shorter branch | nothing | the test is repeated three routers sooner |

Ten seeds, 8 agents, 600 prefixes, simulated. The changes were made on seed 1, and measured only together.

| | paths | engineered paths | probes |
|---|--:|--:|--:|
| before | 96.5% | 94.6% | 32,695 |
| after | 98.1% | 96.3% | 33,420 |

Still missed: a stranger whose path is one hop shorter, and so meets a later router of the tree's own way.
