# A router whose replies are filtered was overrun

## Who found it

An independent tester of the budget, a model.

## How it showed

Behind a firewall that drops Time Exceeded, a listed router got 141 a second.

## Cause

Silence cost nothing, and let pools speed up without bound.

## Fix

A silent probe is the reply of a shadow: an account for whoever stands so many hops after the last
router heard. A dark end cannot be told from such a router, so it pays too.

A shadow has the default budget. No packet says which listed router it is, and giving all shadows
the budget of the tightest that has not answered would let one router on no path set the pace of
every round. So a tighter one can still be overrun, which remains a known issue.

That was later tried, in virtual time, for a listed router of 10 a second. Hidden behind a firewall, it dropped 3 replies for 498, so it was still overrun when first met.
And 1,600 dark targets with no such router on any path took 1,809 s for 292. Packets do not tell those two networks' shadows apart.

## Test

`tests/budget/test_overruns.py`: `test_a_routers_replies_are_filtered_on_their_way_back`, and the
expected failure `test_a_tight_routers_replies_are_filtered_on_their_way_back`.

## Cost

The test's network takes 89 s in place of 80 at 5ea5549, with [all the new rules](../budget/booking-rules.md)
together. Virtual time, one run each.
