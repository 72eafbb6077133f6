# One tight listed router slows all that lie as far away

## Who found it
An independent test of the fix for [a half-listed router without Echoes](half-listed-router-without-echoes.md), which caused it.

## How it showed
Ten unlisted last hops lay at hop 5, each in an AS of its own. So did one that was listed at 12 a second. No router answered Echoes. The round took 265 s on real processes, and 101 s with that router at 100 a second.

## Cause
All vantages see the ten where they see the listed one. So they may be ingresses that the inventory lacks, numbered by its neighbours, and they share 5 probes a second at first.

## Attempts
In virtual time the round takes 78 s without the tight budget. It took 261 s with it, and 335 s since such addresses are placed sooner.

Asking for a /48 in common, their own or a neighbour's, gained nothing: 355 s. It also let a half-listed hub drop 18 and 136 replies, against none.
Asking for three vantages cannot help, since all four agree. Only drops could tell these ten from one router, and the overrun was the worse bug. So this stays open.

## Test
`tests/budget/test_vicinities.py`, expected to fail.
