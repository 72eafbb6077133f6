# A listed router's limit was never learned

On Linux routers with the kernel's own limit, listed without rates, a third of the replies were dropped in every round, and links went missing. An independent tester, a model, found it.

## Cause
The inventory was believed. Shards told no miss of a listed router, and the keeper lifted any limit there.

## Fix
Listed routers learn like the others, up to just below their listed rate. Once two have a limit, the other listed ones start slowly too. `per_source` lists such a limit.
A proof that failed is tried again at the end, if one of its ends or its vantage has been slowed since.

## Test
`tests/budget/test_configured_limits.py`. On Linux routers in namespaces, second rounds dropped 0 of 941 and 0 of 874 replies, and 4 of 1,045 with nothing listed.
A drawn network with that limit at 19 listed routers dropped 4 to 24 replies in second rounds of some 4,000 probes, at routers that the first had not overrun.

## Cost
Silences at listed routers now get twins. A network without loss has next to none.
