# A reopened proof added a later route to a finished tree

## How it showed

On `small` seed 12 at 50 times the changes of `churn`, a tree that was finished at 190 s listed a link that came into use at 547 s, beside the one that it replaced.

## Cause

A change makes an address waver, which reopens the proofs of its links. Those repeat the flows that first crossed them, and the replies counted for those flows' trees.

## Fix

If a proof's probe is repeated 40 s or more later and meets only other routers, that flow's late repeats bear on no path. They still count for links.

By itself that took the round from 26 mixed paths in 5,000 to 7. Seed 3 lost 4 right paths in 5,000 and 0.26 points of branch recall, as it no longer lists some later links.
I first blamed per-packet balancers for that loss, and then repairs' own proofs. Both are now spared, and neither changed it.

## Test

`test_a_reopened_proof_adds_no_later_route_to_a_finished_tree` in `tests/maps/test_displacements.py`.
