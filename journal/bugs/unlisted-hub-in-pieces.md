# An unlisted hub that stays in pieces can be overrun

## Who found it

The project's own records of simulated rounds.

## How it showed

A hub of 57 interfaces without an alias signal dropped 6 replies. A drawn one that answers from 100
egresses dropped 135.

## Cause

Each piece has its own allowance. The hop limit's timeline bounds their sum, but counted each probe
only by its chance.

## Fix

A likely probe now counts in full there. The drawn hub peaks at 99 to 113 a second in place of 136,
and a generated network of 60 vantages without an inventory at 55.

That timeline widens with the interfaces that have answered, and a hub's pieces are among them. With
200 pieces, behind routers that hide their ingress too, no packet tells it from 200 routers. A
timeline that did not widen would hold a round of 45 million probes to 50 a second at each hop.

As the planner grew faster, the drawn hub of 200 pieces came to 176 and then about 200 a second, which is all that the timeline allowed. It now widens by one router's share for every 500 interfaces,
in place of 200. That hub peaks at 82, in 384 s for 352. `small` took 409 s for 412 on `plain` 904, and 403 for 311 on `narrow` 903: one run each.
In a network of over 1,000 interfaces this bounds no such hub.

## Test

`tests/budget/test_overruns.py::test_an_unlisted_hub_that_nothing_gives_away`.

## Cost

The drawn hub takes 184 s in place of 159 at 5ea5549, with [all the new rules](../budget/booking-rules.md)
together. Virtual time, one run each.
