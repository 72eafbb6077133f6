# A last hop refused all that it had held at once

## Cause
Linux holds every probe to an address until 3 s after the first. The emulator took each token when the probe arrived, so no test saw the bunch.

## Fix
At most 3 probes that may pass the last hop are unanswered at one address. That alone left 24 to 34 drops behind a router with 100 origins, whose first probes came in a row.
Charging a refusal that was held for under 3 s as 3 gave peaks of 66 to 77 a second, one overrun, and 355 s for 198. With 2 in place of 3 the peaks were 54 to 59 and the round took 280 s,
but rounds of one origin took up to a tenth longer. So it is 2 from the first bunch on.

The first form kept a probe's place until its planner had the result. A probe that asked what that result meant then waited for ever, and three of four `field` rounds did not end.

## Test
`tests/budget/test_bunched_errors.py`, with 3 to 567 drops before; `tests/shard/test_discovery.py`.
