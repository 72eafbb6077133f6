# Threads mixed up the parts of routers' loads, and no map was published

The builder of a round of 400,000 prefixes failed again and again with an `IndexError`. The fleet ended that round without a map. Its saved results were whole, and the mended builder later made a map of them, outside the fleet.

## Cause
Parts of the results are heard in threads, and each added its replies to one list and their vantages to another. Another thread could come in between.
The lists are paired only if some vantage loses far more than the others, and a small round has one part.

## Fix
A part is added under a lock.

## Test
`test_parts_that_are_heard_at_once_keep_their_own_vantages` in `tests/maps/test_loads.py`.
