# A path passed its last router and came back

## Who found it
The audit.

## How it showed
An inferred path entered its last router by an address that its tail lacks, went on, and returned.

## Cause
Only the budget's guess tied the two addresses, and it also joins routers in a row.

## Fix
In 14 generated maps, wherever the two were different routers, the hop after the first had answered toward the tail. In most true cases it had not. Such a path now ends at its first visit.

## What is left
Paths whose two addresses nothing ties, or whose tree is no tail: 9 of 4,800 on the worst map. The same rule for all trees mended none of them.

Two later maps had six such paths in 12,800, of three shapes. Each has two addresses of one /126 or /127 that no flow met in a row, so it crosses that link in both directions.
That was not made a rule. Loopbacks that are numbered in sequence give the same sign on a true path, and a cut at that link would have mended only one shape: the others turn back over a further router with no such sign.
All hops of the turn are `inferred`, with their support.

## Test
`test_a_path_that_passes_its_last_hop_by_another_address` in `tests/maps/test_false_branches.py`.

## Cost
No probes.
