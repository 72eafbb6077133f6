# An unlisted limit of 2 to 4 replies a second was never learned

## Who found it

A developer, a model, while mending [another fault of the ladder](tight-routers-overrun-again.md).

## How it showed

Last hops of 3 a second dropped 27% of their requests in a first round, and 16% in a second.

## Cause

Such a router outruns the rungs of 1 a second. The next was 10, at which it is asked 5 times a second.

## Fix

There are rungs at 4 and at 2, for a router that has outrun 1. Every router's replies are now timed against each rung from its
first reply on, so it goes only to rungs that it has not outrun.

At 2 a second, three of six second rounds still dropped 2.6 to 5.2%. Probes that were booked before a limit was lowered, or that found the bucket still empty, counted against the new
limit, and led one rung too far. Misses now count only from 2 s after. That also took a drawn copy of the Linux routers' test from 1,101 s to 726, with other changes to the planner.

The timing of replies had a fault of its own. A new keeper took the replies of its predecessor's time as having come at once, so
every busy router seemed to have outrun 10 a second, and could lose its limit.

## Test

`tests/budget/test_overruns.py::test_an_unlisted_router_of_a_few_a_second_is_spared_in_the_next_round`, which was an expected failure.
In `tests/budget/test_losses.py`, the tests of the lowest rung and of a takeover.

## Cost

On six seeds each, in virtual time, second rounds at 3 and 4 a second dropped nothing, and one at 3 took 113 s in place of 87.
At 2 a second, 14 of 16 seeds dropped 1.2% or less, and the others 2.0 and 3.5%. Those two are pinned as an expected failure.
A router of 10 a second with a burst of 1 has misses on any rung, and now often ends at 4.
