# A prefix with one branch of twelve was lent ten

## Who found it
`test_a_prefix_lists_only_its_own_branches_of_a_wide_fork`, once its flows were redrawn.

## How it showed
All 213 replies at that hop came from one router, and its paths listed ten.

## Cause
The fork's addresses made two nodes, so the next router's address named no one link. No flow had been asked at both hops. So the tree had no step there, and nothing spoke against other trees' branches.

## Fix
Where no flow shows the link into an address, the pair's other flows do, if all met one node at the hop before.
Built twice from the same results, right paths went from 99.35 to 99.60% on a `plain` round, and branch recall rose by 0.4 points there and by 0.5 on an `operators` round.

## Test
That one, in `tests/planner/test_classes.py`.

## Cost
Not measured.
