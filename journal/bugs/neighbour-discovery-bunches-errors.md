# A last hop refused all that it had held at once

## Cause
Linux holds every probe to an address until 3 s after the first. The emulator took each token when the probe arrived, so no test saw the bunch.

## Fix
At most 3 probes that may pass the last hop are unanswered at one address. That alone left 24 to 34 drops behind a router with 100 origins, whose first probes came in a row.
So a refusal that was held for under 3 s is also charged as 3. That round takes 355 s for 198. With 2 in place of 3 it took 280 s, and rounds of one origin up to a tenth longer.

The first form kept a probe's place until its planner had the result. A probe that asked what that result meant then waited for ever, and three of four `field` rounds did not end.

## Test
`tests/budget/test_bunched_errors.py`, with 3 to 567 drops before; `tests/shard/test_discovery.py`.
