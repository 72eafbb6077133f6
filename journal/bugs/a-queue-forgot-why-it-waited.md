# A queue forgot why it waited

Independent tests saw unlisted hubs drop 10 to 20 replies on networks of `medium`'s size, with no script to repeat it. Drawn hubs then showed the like in 3 of 10 rounds:
some 30 blind probes came within 0.3 s, though all the hub's addresses had one account.

## Cause
A blind probe is booked where its streams' recent replies came from, and is priced anew at each turn. While such probes wait for a busy router, their streams hear only from others, and forget it within seconds. The whole queue is then free at once.

## Fix
A claim keeps the chance of the router for which it has had to wait. Tight routers are left out, since a stream that has met one does not fade.

## What failed
Booking the router that last answered a blind probe at the same vantage and hop: 2 of 10 rounds still overran.

## Test
The unlisted hubs of `tests/budget/test_guesses.py`. The same 10 rounds now overrun none, nor do 6 more. Whether this was the cause on the independent networks is not known.
