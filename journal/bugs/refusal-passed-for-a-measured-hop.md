# A refusal passed for a measured hop

Found by a review of the causes of false claims, in virtual time.

## How it showed

Each of four small maps had 1 to 13 `measured` hops that lay on no true path.

## Cause

A router refuses every probe that gets to it, whatever is left of the hop limit. The reader counted such a reply as measuring the hop of its limit, if the path had its sender there.

## Fix

The index lists the refusals whose quote shows hops to spare, and they measure nothing. Stored maps lack that table, and answer as before.

## Test

`test_a_refusal_with_hops_to_spare_measures_no_hop`, in `tests/maps/test_paths.py`.

## Cost

Eight bytes in the index for each such pair and hop.
