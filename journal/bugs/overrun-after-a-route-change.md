# A route change overran routers for seconds

## Who found it

An independent tester of the budget, a model.

## How it showed

A path grew by two hops, and listed routers got up to 333 a second for 3 to 8 s. A change between
rounds overran them too.

## Cause

Probes that were sure of 16 last hops all expired at one router. Sure probes counted for a tenth in
wide pools, which so began at 200 a second, and a seasoned pool needed many surprises to name a
router.

## Fix

A rush of surprises at one router sounds an alarm, and all probes of their pools then pay a whole
slot there. Every pool starts as if all its probes were wrong. A router that has not answered in
this round counts as not named.

Probes that leave before the first surprise has come back are not stopped. To rule that out, the
whole fleet would have to stay within one router's budget, as any probe may be the next to be
diverted: 45 million probes would take ten days. On real processes the case that showed the bug now
dropped 0 and 2 replies in two runs, within 0.1 s, in place of over 200. That remains a known issue.

Measured again later: on real processes 17 drops within 0.2 s, and none if the change came between rounds. Of eight simulated changes, six overran a router, with up to 33 drops within at most 0.7 s.
That is the time for the first surprise to come back, and for the slots that were already leased to pass.

## Test

`tests/budget/test_overruns.py`: `test_an_overrun_after_a_route_change_ends_with_the_first_replies`,
`test_a_route_change_between_rounds_overruns_nothing`, and the expected failure
`test_a_route_change_overruns_nothing`.

## Cost

See [the rules' costs](../budget/booking-rules.md).
