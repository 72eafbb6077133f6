# Linux's Unreachables put a router one hop too far

## Who found it

Two independent testers, of the wire and of the map's truth, both models.

## How it showed

For a `reject` rule or an Address Unreachable, `hop` was one too large, some paths listed the last
router twice, and the manifest put the accuracy of right paths at 0.

## Cause

Linux lowers the hop limit before it does either, and quotes it so. RFC 4443 allows both. The code
cannot tell: a `prohibit` route and a `reject` rule both send code 1.

## Fix

The shard judges each refusing address and code once (`shard/meanings.py`). A router that gets a hop
limit of 1 either refuses or says Time Exceeded, so one that seems to do both has lowered it. That
holds behind branches of unequal length too. Planners get the refusal only after the verdict, with
the quote restored, and the builder restores it by the same finding. No reader of quotes needs to
know. The emulator has the habit as `Quirk.LOWERS_FIRST`.

A router may also refuse from another address than it says Time Exceeded from, though Linux does not.
Then both replies must arrive with one hop limit, and an Echo must reach the refusing address at that
hop, after the same router. Equal hop limits alone would misplace one in seven of the emulator's
routers that refuse in place of a Time Exceeded. Still open: such a router that answers no Echo, or
refuses with code 0, is a hop too far. `tests/planner/test_odd_ends.py` shows both sides.

## Test

`tests/planner/test_ends.py`: `test_a_refusal_that_quotes_a_lowered_hop_limit_is_no_further_hop`.

## Cost

One or two probes for each refusing address, code and shard, and up to 6 more where the router
before it is silent.
