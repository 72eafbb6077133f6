# A very lossy second hop passed for a silent one

Found by an independent test of the proof of a path's first silence.

## How it showed

Behind a silent gateway, a router that lost 90 or 95% of its replies was `silent` in four of four drawn rounds, though its vantage had heard it 15 to 77 times.

## Cause

A silence at the start of a path stood once it had lasted. Elsewhere a lossy router puts a gap in doubt, but that rule is about links, and this gap ends none.

## Fix

Such a silence does not count as proved if its vantage has heard a lossy router inside it. The four rounds then had no false silence. Those hops are `unknown`, or the router's.

## Test

`test_no_path_begins_with_a_silence_where_a_lossy_router_has_answered` in `tests/maps/test_verifier.py`.

## Cost

None in probes.
