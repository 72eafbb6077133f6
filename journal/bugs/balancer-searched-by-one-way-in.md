# A drain missed a way round for some vantages

## How it showed
Toward prefixes that loop, one vantage of three lacked a balancer's longer branch.

## Cause
No reply toward a looping prefix counted as a step of its tree. And the search of a balancer is keyed by its budget identity, so it served only one of its interfaces.
Another, with one known way on, stayed a router of its own.

## Fix
Replies count unless links lead to their address from the loop's last hop. A way into an address is searched for the next hops of another way in with the same identity.

Lending all replies from before a loop to a tree's members was tried first. It did not cure the case, and listed more wrong addresses on four maps.

## Test
`test_a_longer_branch_is_a_way_round_for_prefixes_that_loop` in `tests/maps/test_uneven_drains.py`.

## Cost
One search for each such pair. It was not measured by itself.
