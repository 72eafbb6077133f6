# A router in mid-path was a watched pair's last hop

## Who found it

An independent tester of regressions, a model.

## How it showed

Behind per-packet branches of two lengths, `watched` named a router of the long one as the last hop of up to 3 of 24 refused pairs,
and called them measured in full.

## Cause

One probe went the long way, and the next the short way to the end. The refusal's distance then matched the trace's furthest router,
which was taken for the refuser. A target's own answer was misread in the same way.

## Fix

The trace counts as mixing branches if that router did not send the reply, is no last hop of the prefix, and passes other probes on.
The pair's line is then pieced together from all its replies.

## Test

`tests/maps/test_watched_per_packet.py`, for a refusal and for a target's answer. Both failed before.

## Cost

No probes. A few more pairs are listed as not measured in full.
