# A late Address Unreachable was published as dark

## Who found it

An independent tester of the map's truth, a model.

## How it showed

In origins of up to 64 prefixes whose last hop refused after 3 s of neighbour discovery, 28 to 32 of
32 targets ended `dark`.

## Cause

Only a large block's first probe waited that long. The late reply was charged to its router, but
never reached the census.

## Fix

The furthest probe of each long look goes first and alone, and waits 3.6 s. So do the others after
it, which covers a lost refusal. Probes that wait are booked at the last hop in full until their
odds are known: at a fifth, they drained its bucket, and the looks that followed kept it drained. A
second vantage's refusal wins over the first one's silence at the same router.

## Test

`tests/planner/test_ends.py`: `test_a_late_refusal_is_waited_for`.

## Cost

A dark prefix waits about 7 s, side by side with others. See `ends-before-silent-routers.md` for the
figures.
