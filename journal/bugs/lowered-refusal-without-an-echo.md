# A router that lowers the hop limit and answers no Echo was one hop too far

## Who found it

The developer of the census, a model, as a limit of an earlier fix.

## How it showed

If it also refused from another address than it says Time Exceeded from, that address was a further hop.

## Cause

Only an Echo Reply showed that the refusing address lies at the hop before.

## Fix

Silence shows it too. If the way to that address passes the same router one hop earlier, a further
address would draw a Time Exceeded. Both replies must still come back with one hop limit.

Still open: where routers' addresses are guarded further out, the probe tells nothing. A router that
refuses before it checks the hop limit then gives the same packets.

## Test

`tests/planner/test_odd_ends.py`: `test_a_lowered_refusal_from_a_loopback_is_no_further_hop`.

## Cost

Three probes and three seconds, once for each such router.
