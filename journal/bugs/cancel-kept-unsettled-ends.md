# A cancelled round published ends that its review would have changed

## Who found it

The audit of a full-size round at f1495a2, which was cancelled in its largest block.

## How it showed

One looping prefix had a false last hop, at hop 31 for 30: the way back into the router before the last. That was both the round's false last hop and its wrong distance.

## Cause

Ends are saved at once, and revised when their block is done. Many prefixes ended at that router, and the budget took the way back for one of its addresses, so it looked like a usual last hop.
The review calls such a reading a guess, but it never came. A successor would have kept the guess too.

Dark ends have the same gap. They get their last looks and their witnesses only then, so in a cancelled round a router that stops some vantages passed for a last hop.
On two `field` networks, 19 and 25 of 3,000 ends were first saved as `dark`, and later found to be refused.

## Fix

A loop whose reading is a guess is not saved before the review. A block notes which ends are unsettled, and the builder of a cancelled round makes the dark ones `unfinished: cancelled`.
They keep the router that had answered, and the next round starts its traces there.

Refusals stay `traced`: the next round needs to know them, to spare last hops with learned limits. So a stop that refuses probes can still pass for a last hop in a cancelled round.

## Test

`tests/planner/test_unsettled_ends.py`, with an expected failure for that.

Seed 5 of `test_per_packet_branches_of_unequal_length_end_no_path_early` had passed on a round that its harness cut off after 1,800 s, unnoticed. It takes 3,228 s, with or without this fix.
That test now lets each round end, and asserts that it did.

## Cost

A cancelled round has fewer traced targets: it lacks the dark ones of the blocks that were under way. In that full-size round they would have been 86,479, or 4.3%.
