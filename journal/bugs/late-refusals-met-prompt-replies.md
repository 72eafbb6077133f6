# Late refusals met prompt replies

## Cause
A refusal that waits for neighbour discovery spends its token 3 s after its slot. Only those that were held for less than that were [charged for their bunch](neighbour-discovery-bunches-errors.md).
The others took one slot each, and could come at the full share while prompt replies did too.

## Fix
Since 25f1441, once a shard has seen a bunch, every held refusal is charged twice. Late ones then come at half the share at most. Every late refusal is [now](host-went-down-after-answering.md) charged twice, bunch or not.

## Test
`tests/budget/test_bunched_errors.py`.
