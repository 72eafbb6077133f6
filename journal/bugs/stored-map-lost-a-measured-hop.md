# A stored map gave `unknown` for a hop that it had measured

Found by an independent comparison of two releases' answers on one stored map.

## How it showed

One of 360 paths in a map of 830ce7f lost its longer branches, and ended in `unknown` where its own probes had met the last hop.

## Cause

Since then, a tail's flows can veto a step of its base. They are aimed at the graft, so they may all come by one branch. The veto stood even against the pair's own replies.

## Fix

If a pair has replies that fit none of its flows, the reader widens its path again with all the base's measured steps, and takes that if it explains more of them.
All 360 paths now list the addresses that 830ce7f gave.

## Test

`test_a_pairs_reply_brings_back_a_branch_that_its_tail_shuns`, in `tests/maps/test_false_branches.py`.

## Cost

Such a pair is widened twice. No probes.
