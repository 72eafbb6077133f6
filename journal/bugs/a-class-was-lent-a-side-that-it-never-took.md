# A class was lent a side that it never took

Once [each stretch was searched only once](../paths/searching-stretches.md), most classes crossed a known diamond with one to three flows. It takes four to refute a side,
and only a class whose own block had that side looked for it. So origins that take one side were listed with both: 75% and 64 to 92% of two drawn networks' paths were right.

Two changes mend it. Figures are from simulated rounds.

- **A class that has one side of a known fork near its end sends four flows**, or stops at a second side. The builder cannot do this: with one flow, both kinds of class look alike.
  Alone, this mends the first drawing, and three of four seeds of the second.
- **A tree that took both sides counts 2 nats for a diamond, not 4.** Classes that were searched before the fork was known get no further flows, but together they now outweigh it.
  Chance gives a true diamond at most 0.7 nats of doubt for each such tree.

| `small` 301, one run each | probes | of searches | at each of five hubs | paths, % | branches, % |
|---|--:|--:|--:|--:|--:|
| before | 232k | 32.0k | 1,365 | 99.80 | 97.2 |
| the first change | 233k | 32.5k | 1,413 | 99.55 | 97.4 |
| both | 235k | 33.4k | 1,370 | 99.55 | 97.3 |

A side is still lent on little evidence where the fork is over six hops from the end, where its next hops have no replies to spare, or where it is narrower than the class's own.
The cost at full size is unmeasured.

Test: `tests/simulator/test_lent_branches.py`.
