# Trees took steps that uneven per-packet branches had made up

## How it showed
`small` seed 114 had 91.6% of its paths right. Some skipped a router, and others stopped at one.

## Cause
Behind per-packet branches that differ by one hop, the chain `a x b` answers with `a` or `x` at one hop, and with `x` or `b` at the next.
Nothing can be proved there, so a walk takes any pair. The pair `a b` skips a router, also for steady vantages that join the tree. The pair `x x` ends every path.

## Fix
No tree takes a step from an address to itself. The builder lists the pairs between which one flow met an address at both hops, and paths put that address back.

The second alone took the saved round from 93.6 to 95.4%. Traced again with both, and with other changes, it had 98.3%.
A drawn network with all its vantages behind such a balancer went from a mean of 67% to 87% by the first, over six seeds. Its worst still has 54%.
Branches that differ by two hops, or stay apart for several, are not mended.

## Test
`test_a_router_that_uneven_per_packet_branches_hid_from_a_walk_is_put_back` in `tests/maps/test_false_branches.py`, and
`test_no_tree_leads_from_an_address_to_itself` in `tests/planner/test_true_paths.py`.
