# Paths stopped at the first pass of a listed last hop

## Who found it
An independent test on networks of its own, on real processes.

## How it showed
Each customer's router had a firewall on a stick, and answered from another ingress on each pass. With both addresses listed, 36 of 64 paths ended two hops early, and `drain` of the firewall found 4 of its 16 pairs.

## Cause
The planner made one node of a listed router, and a walk ends at its last hop's node. It looked past that only for the same address.

## Fix
It also looks past a listed last hop's other addresses, once in each tree. If the router steadily answers again further on, the first address becomes a node of its own.

A test of this fix found it short where the firewall is silent, or three boxes answer. The look now goes six hops on, and past one silent hop if no prefix ends at that address and the tree's draws no refusal.

## Still open
A last hop that answers from its loopback both times, with a silent router or three others between. Looking past a silence there would send more probes to every dark tree. With three boxes the longer look left 2 of 16 paths right on the drawing, which was not examined. On the tester's network all were right.
Left to try: ask at the census's own distance whenever its vantage meets the last hop sooner.

## Test
`test_a_silent_firewall_lies_between_a_last_hops_two_passes` and `test_or_three_boxes_that_answer` are expected to fail for the loopback.
`test_a_listed_last_hop_that_is_passed_twice_stands_twice` in `tests/planner/test_recurring.py`.

## Cost
One or two probes past the end for each tree and further address of a listed last hop.
