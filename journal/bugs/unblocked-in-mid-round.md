# A target that was unblocked in mid-round stayed blocked

## Who found it

Suspected by an independent tester of these fixes, a model.

## How it showed

`reload` said that the blocklist applied within 4 s, but the map still listed the target as
`blocked`.

## Cause

The successor took every saved end for final.

## Fix

It forgets the ends of a target whose latest end is `blocked` if the job no longer blocks it.

## Test

`tests/shard/test_barring.py`: `test_a_target_that_is_unblocked_in_mid_round_is_traced`.

## Cost

Not measured.
