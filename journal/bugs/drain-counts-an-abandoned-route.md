# A drain counted pairs on a route that was abandoned in mid-round

## Who found it

An independent tester of the fixes, a model.

## How it showed

After a route change all 120 paths were right, but `crossing` gave 13 to 85 pairs for addresses of the old
way, which no path lists.

## Cause

The count added the flow that had proved each link. Outdated replies are left out of the index, but those
flows are not.

## Fix

Own replies are taken from the index's replies alone. Only a map of the first release, which names no flows,
still uses the others.

## Test

`tests/maps/test_questions.py::test_a_drain_counts_no_pair_for_a_passage_that_its_replies_no_longer_show`.

## Cost

None.
