# A listed router of 1 a second was overrun all round

## Who found it

An independent tester of the budget, a model.

## How it showed

It had no route for 50 origins, and dropped 80% of its requests.

## Cause

Each origin's first probes named nobody, wide pools never named so frail a router, and a dropped
reply counted as free.

## Fix

No pool forgets a frail router. First probes toward new origins have a pool of their own, and go one
by one for each origin once such a router has answered. A prefix that a listed router has refused is
booked there. Any reply from it pays what is left of its slot.

The first probes to reach it can still overrun it. Nothing tells where it lies until it answers, so
each probe toward a new origin would have to pay its 2 s: seven hours for 12,000 origins. For the
same reason a later first probe can collide with its slots, where few origins lie behind it. That
remains a known issue.

Counting it in an origin's pool for all probes that are not sure was tried. It made a small round
six times as long.

Booking a refusing router from one hop short of its distance made another five times as long.

The last map helps where the planner expects the router from it: as a last hop, it dropped nothing in the first 90 s of a warm round. In mid-path, the census's probes that come down from a last hop still meet it unnamed.
Booking it after each router that led to it in the last map was tried, and left that one drop: those probes have met no router yet. A map names it toward only a few prefixes, so the rest would again have to be every doubtful probe.

## Test

`tests/budget/test_overruns.py`: `test_a_router_of_one_a_second_is_spared_once_it_has_been_met`, and
the expected failure `test_a_router_of_one_a_second_is_spared_when_it_is_first_met`. For a warm round, the expected failure in
`tests/budget/test_second_rounds.py`.

## Cost

An early form of these rules took 5,500 s in place of 1,517 on that network, in virtual time. Other
origins' doubtful probes wait for that router too.
