# Six to eight silent routers, or lost replies, ended every path

## Who found it

An independent tester of the map's truth, a model. A tester of the clients found the lossy case.

## How it showed

The last hop was right, but every path stopped before the silence, with no `unknown`. With 30% loss behind a
border, all paths to an origin ended there.

## Cause

A walk looked 6 hops past a router and the sample 4, where the census looked 9. One or two lost replies made an
end. Nothing held a path's end against the last hop.

## Fix

Walks and the sample look as far as the census, and on to a target that answers. An end short of the last hop,
or at a router that leads on, is asked 6 more times. The builder ends a path with `unknown` if its tree never
comes near the last hop, or if the pair met a further router that is on none of its branches.

Not taken: `unknown` for every own reply past the list's end. Most are a known router reached by a longer
branch, and on four maps nine in ten of those paths were right.

## Test

`tests/planner/test_path_ends.py`, `tests/planner/test_chains.py` and `tests/maps/test_last_check.py`. At 15%
loss the tester's network has no wrong path. At 30% its round did not end within the tester's 20 minutes: the
loss passes for limits of one reply a second.

## Cost

The builder's rules cost at most 0.15 points of paths on five `small` maps, together with the branches listed
after a silence. The probes were not measured apart.
