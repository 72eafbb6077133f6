# Pieces of one router that links had parted

Two finds of an independent test of pacing [had outlasted their first fix](guesses-that-split-or-raised-a-budget.md). Drawn hubs showed more of the kind.

| how it showed | cause | fix |
|---|---|---|
| Four routers became one: peak 137 in one warm round of two. | Pieces with equal Echoes shared only if their next routers overlapped. A warm round may show none. This was read from the code. | Only next routers that have shown, and differ, part them. |
| A hub with 16 ways through it: peak 107. | Its links parted its family. | [Vicinities](../budget/vicinities.md). |
| The same, half listed at 40 a second: peak 123, 502 drops. | Its other addresses had default budgets. If no trace met a listed one, nothing placed it. | Beside a listed router, a vicinity starts with 40% of its slots. A tight one gets Echoes unasked. |
| A half-listed hub of 40 a second: peak 47 when first met. | New addresses got 5 a second each while their Echoes were out. | Their first three replies go slower by the tightest router heard, and share slots in its /48. |

## What failed
Holding all newcomers of a tight router's /48 to its pace let 52 of a test's 240 probes through. Without Echoes, each is new for 32 replies.

## Still open
A half-listed hub of 40 a second that answers from 48 egresses peaks at 45, against 63. Without Echoes nothing ties its other addresses to it.

## Test
`tests/budget/test_vicinities.py`, `tests/aliases/test_hosts.py`, `tests/budget/test_calendar.py`.

## Cost
See [vicinities](../budget/vicinities.md). It was measured against d0c8ec38, and not against 478ac3b1.
