# A loop's last hop, or its distance, was wrong

## Who found it

The project's own audit, in earlier rounds of checks.

## How it showed

About 7 targets in 100,000, all looping, were `traced` at the router before the last or at the way
back, or with a later turn's `hop`.

## Cause

In `a b c b c`, `c` is the router of `a` or a new one. Probes toward `c` were compared with the
prefix's own route, which may differ. The period came from one repeat, so silent routers made it a
multiple, and parallel links that take turns hid the loop's start. And the ways back were sought
before a tail had all its entrances.

## Fix

The ways to `a` and to `c` are compared with each other (`census/way_back.py`). Where they leave
both readings equally likely and no other prefix decides, the target is `inconclusive`. The period
comes from 16 hops in a row, and addresses that take turns are collected before the start is sought.
Ways back are sought once the tail is written; `test_a_tail_that_loops_shows_the_way_back_to_each_entrance`
fails otherwise.

The census alone, without aliases, with 30% of prefixes looping on `plain` and `operators`: of
10,350 loops on the seeds that were tuned on, 33 were wrong before, and 10 after with 28
inconclusive. Other seeds had 9 and 30.

Taking ways that end apart for two routers was far worse, with 571 wrong: balancers that hash only
the destination enter one router by different links. Leaning one way in the doubtful cases left 17
wrong.

Later: see [a loop that reads in two ways](loop-that-reads-in-two-ways.md). Then open: where a router of the loop hides its ingress, and probes toward the routers take other
routes or none, the signs that remain can mislead. Calling all such loops inconclusive would lose
every loop of a network that guards its routers' addresses and does not number links from shared
subnets.

## Test

`tests/planner/test_loop_ends.py`.

## Cost

Some 20 to 40 probes for each loop and vantage that walks it, where it was about 10. Not measured
apart.
