# A last hop was one hop too near after a router that forwards expired packets

## Who found it

The audit's gate on distances and endings, in a panel of `field` and `rough` rounds.

## How it showed

Two looping targets of one network had a `hop` that was off by one, in all 4 of its rounds. With
more seeds, refused targets did too.

## Cause

The next router answers that hop limit as well, and quotes 0. The census took that answer for the
router's place. In a loop it also spoilt the period.

## Fix

In a loop, a quote of 0 from a router that also quotes 1 counts as a silence. A refusal's own quote
goes before such an answer, and a refusal that quotes 0 is asked for again from further away. A dark
end at such an answer takes 6 silences. Dropping those answers from every trace crashed the census,
which holds on to a path's top.

## Test

`tests/planner/test_odd_ends.py`: the two tests of true distances.
`tests/planner/test_loop_ends.py`: `test_a_loop_beside_a_router_that_forwards_expired_packets`.

## Cost

A few probes for each such end.
