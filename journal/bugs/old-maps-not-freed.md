# Old maps were not freed

## Who found it

Independent testers of the operator's tools and of the result store, both models.

## How it showed

A lower `keep_maps` freed nothing until the next publication. Runs of `map` that took under a minute never
freed their drafts.

## Cause

Only a publication moved the limit. And a replica that caught up checked its drafts, which marked them as in
use for another minute.

## Fix

The leader prunes whenever the round or the schedule changes. Catching up leaves alone what is no longer kept.

A leader that could not read the stored schedule prunes nothing, since its own `keep_maps` may be outdated. A
tester of this fix noted that by reading, and it has no test.

## Test

`test_a_lower_keep_maps_applies_at_once` in `tests/fleet/test_ways_out.py`, and
`test_a_start_does_not_renew_a_draft_that_is_due_to_go` in `tests/store/test_restores.py`.

## Cost

Not measured.
