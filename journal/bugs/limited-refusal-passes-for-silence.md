# A limited refusal passed for silence

## Who found it

The audit's gate on distances and endings, in a panel of `field` and `rough` rounds.

## How it showed

One or two targets of 3,000 ended `dark`, where the last hop refuses them. The last hop was right.

## Cause

All were late refusals by routers that send one a second. Probes that do not wait for neighbour
discovery took the token just before each one that does. The review waited only at routers that were
known to lose refusals, and never long enough for a slow one. A second vantage's refusal from
another address of the router was ignored. And a successor reviewed no dark end that it had been
left.

## Fix

Every dark end is asked once more in the review, and all probes of a sweep wait 5.6 s. One that
another vantage saw refused takes six sweeps. A successor reviews the dark ends of unfinished blocks,
but for those of a router that has left 16 dark and refused none.

A refusal that the review finds puts all other views' dark ends in doubt, since its router lies at
another hop for them.

## Test

`tests/planner/test_odd_ends.py`: the three tests of limited refusals. `tests/planner/test_stops.py`:
`test_a_successor_reviews_the_dark_ends_that_it_was_left`.

## Cost

Two more probes for each dark target, which draw no reply, and about 7 s for each sweep of a block.
