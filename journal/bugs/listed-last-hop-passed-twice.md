# Paths stopped at the first pass of a listed last hop

## Who found it
An independent test on networks of its own, on real processes.

## How it showed
Each customer's router had a firewall on a stick, and answered from another ingress on each pass. With both addresses listed, 36 of 64 paths ended two hops early, and `drain` of the firewall found 4 of its 16 pairs.

## Cause
The planner made one node of a listed router, and a walk ends at its last hop's node. It looked past that only for the same address.

## Fix
It also looks past a listed last hop's other addresses, once in each tree. If the router steadily answers again further on, the first address becomes a node of its own.

## Test
`test_a_listed_last_hop_that_is_passed_twice_stands_twice` in `tests/planner/test_recurring.py`.

## Cost
One probe past the end for each tree and further address of a listed last hop.
