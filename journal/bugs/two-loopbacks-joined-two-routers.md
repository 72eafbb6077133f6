# Two shared neighbours made one node of two routers, and false silent hops

## How it showed

The warm round of `medium` seed 4, cut to 400 prefixes, 700 routers and 150 agents, had 4 false silent hops and 93.99% of its paths right at 8ddf2881, in virtual time.

## Cause

Two routers in different ASes both led to two others, which answered them from one address each. The budget had pooled them, and the builder took them for one router.
So paths through one listed the other's way on too. That way was shorter, and its measured steps placed a silent router at a hop that answers.

Warmth was a wrong guess: no forecast had been taken for evidence. The round had merely proved one more true link, which completed the pair.

## Fix

Two addresses are of different routers if both answer Echo Requests, and only one says Port Unreachable. An address that follows both then joins nothing.

| map, with its branches learned again | paths right, of 4,000 | with the fix |
|---|--:|--:|
| that round | 94.7% | 97.4%, and the two false silences that were judged again are gone |
| the same at ce3eb32d | 94.5% | 96.5% |
| both cold rounds, and two on `small` | | the same nodes |

Calling an address shared if it follows both ends of a link gave the same nodes on all six maps, with more code. It was left out.

## Routers that answer alike

Those stay apart if each has a next router that the other lacks, and one tree passes both. Routing follows the destination, so aliases would each lead to both.
Comparing the trees' written steps failed, as a router that few vantages pass has none.

On one `small` round under churn, that also parted 3 of 95 pairs of true aliases, whose paths then borrow fewer branches. It sends no probes.

## Test

`tests/planner/test_shared_neighbours.py`.
