# Paths go on with `unknown` behind tunnels of two lengths

## Who found it
An independent test on networks of its own. It is open.

## How it showed
Two equal-cost ways of 2 and 3 switches answer from IPv4-mapped addresses. 24 of 100 paths ended in `unknown`, where the longer way has its last hop.

## Cause
From reading. Branches are laid out along links, and a hop without an identity ends none, so only a spine can pass it. A pair's reply by the longer way then fits no known flow, and the path admits that.

## Tried
The planner wrote a tree's other measured arcs through such hops as steps between made-up addresses, as its spine is, and the builder made branches of them.
On the test's drawing, right paths went from 84 and 84 of 100 to 91 and 95, on two seeds. The rest still ended in `unknown`, in trees that listed only the short way: it seems that no search looks for such a branch.
It was not kept. It missed the test, and puts made-up addresses among the arcs that `drain` and `diff` read, which was not examined.

## What is left to try
That, with a search that counts replies without an identity as branches.

## Test
`test_a_longer_branch_of_routers_without_an_identity_is_listed` in `tests/planner/test_path_ends.py` is expected to fail.
