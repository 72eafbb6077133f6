# Paths go on with `unknown` behind tunnels of two lengths

## Who found it
An independent test on networks of its own. It is open, and no fix was built.

## How it showed
Two equal-cost ways of 2 and 3 switches answer from IPv4-mapped addresses. 24 of 100 paths ended in `unknown`, where the longer way has its last hop.

## Cause
From reading. Branches are laid out along links, and a hop without an identity ends none, so only a spine can pass it. A pair's reply by the longer way then fits no known flow, and the path admits that.

## What is left to try
Write a tree's other arcs through such hops as steps between made-up addresses, as its spine is.

## Test
`test_a_longer_branch_of_routers_without_an_identity_is_listed` in `tests/planner/test_path_ends.py` is expected to fail.
