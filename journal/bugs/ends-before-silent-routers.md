# Targets were traced at the router before some silent ones

## Who found it

An independent tester of odd networks, a model.

## How it showed

Where most of an origin's prefixes ended at one router and a few went on behind two silent ones,
those few were `traced` there. In a warm round one silent router was enough, and a host behind five
was called `dark`. A round of 2M targets had about 600 such ends.

## Cause

The census looked 9 hops past a router only for its first end and at every eightfold count. Other
prefixes got 2 hops, or 1 if the last map had the same end. But one prefix says nothing of the next
one's route.

## Fix

Every silent end gets the long look, in every round, and all hops up to a destination that has
answered. Where replies are being lost, the block's sweep repeats the whole look. The last map's end
is only where a trace starts.

## Test

`tests/planner/test_ends.py`: `test_a_few_prefixes_go_on_behind_silent_routers`,
`test_a_lost_reply_does_not_hide_the_few_that_go_on`, `test_the_last_maps_end_is_no_reason_to_stop`
and `test_a_host_behind_silent_routers_is_reached`.

## Cost

With the second opinion, and the census alone in virtual time: 2,000 prefixes behind one last hop
took 17.6 probes each where they took 3.4, and 179 s where they took 79. That census has no proofs
to tell it that nothing is lost, so it includes a sweep. 500 targets of dead space took 158 s where
they took 109. Two assertions in `test_census.py` that pinned those figures follow them: 3.5 to 18
probes, and 120 to 170 s.
