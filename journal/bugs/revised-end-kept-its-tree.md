# An end was revised, and its tree was not

Found by an independent test of maps' claims, on real processes.

## How it showed

A tree's leader moved behind a further router, and the shard was killed. All 84 paths to its unchanged neighbours ended at that router.
In another round customers' lines came up just before a failover. The successor found their last hops, but their links were missing and their paths ended in `unknown`.

## Cause

A successor ignored every end of a prefix that was in a finished tree. And no shard took back a tree when its leader got another last hop, to which the builder then led all members' paths.

## Fix

`Origin._revise` sees every end. If the last hop is another router than the one that a tree or a place in one rests on, the prefix is outdated in the same batch, and repaired with its dependants.
A mere member that this shard can place again is taken out of its tree until then, so a successor owes that too.

Doing that at once for every leader failed. A last hop's second address cost a class a needless trace, and a router that stops some vantages cost it two, since each trace revises that end again.
Where the distance stays or the vantage differs, the block now decides once its census has settled.

## Test

`tests/planner/test_revised_ends.py`. All nine cases failed before.

## Cost

One more trace of the class, where a leader's end is revised.
