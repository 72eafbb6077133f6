# A link that was found late made a common silent hop `unknown`

## Who found it
A developer, a model, who compared stormy rounds with calm ones.

## How it showed
The network of seed 404 of `bench.simulated_faults`, without faults: 33% of paths were right. The rest had `unknown` for a silent second hop.

## Cause
The map doubts a silence before an address that an answering router leads to as well, unless the tree measured it. The planner measured
it only if it knew of such a rival already. Here the rival came up in the round's last trees.

## Fix
A silence that at least 5% of a tree's vantages pass is always measured. That round now has 98.6% of paths right. Rarer silences, and those in tails,
can still become `unknown` in this way.

## Test
`tests/planner/test_common_silences.py`

## Cost
That round sent 13,319 probes, against 13,504. Larger rounds were not measured.
