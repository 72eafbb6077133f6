# A prefix that a router had refused was asked again, at other routers' pace

## Cause
Membership asks the hops of another prefix's path, and names that path's routers. If the prefix is refused sooner, one router answers them all. One of 300 rounds under faults overran a last hop so, with a dozen hops at once.

## Fix
c015dd1 booked a sure probe at the router that had refused its prefix to its vantage, if it went over two hops further. That left out the commoner case: asking again at the very hop of the refusal.
In a full-size round, 24 such probes toward 12 prefixes drew a bucket down by 9.1 of 10. Now every probe that goes as far pays there. See [the wider rule](../budget/one-guess-one-trial.md).

## Test
`tests/budget/test_trials.py`.
