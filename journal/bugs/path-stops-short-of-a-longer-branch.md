# A path stopped short of its pair's own reply

## Who found it

The project's own records.

## How it showed

A list ended at hop 3 with its last router, though that vantage had met the same router at hop 5 toward that prefix.

## Cause

A list follows the flow with the fewest silences, which may be a short one. And a reply from a listed router past the end was put down to a longer branch, known or not.

## Fix

The list follows a known flow that is long enough. If there is none, it goes on with `unknown` to that hop.

That made one false silent hop, on `small` `operators` 77106: the only known flow that was long enough was a false one. So where the pair got an answer, such a flow's silence stands only if the vantage met it too. Asking that of all its silences cost up to 2.6 points of paths.

Putting the reply itself into the list failed: no one flow then runs through it, and the audit counted such paths as false.

## Test

`test_a_path_is_as_long_as_its_pair_has_measured` in `tests/planner/test_uneven_branches.py`, and
`test_a_list_follows_the_longer_branch_that_its_pair_has_taken` in `tests/maps/test_false_branches.py`.

## Cost

0.2 points of paths on 48 `small` rounds, where one pair in six has replies of its own.
