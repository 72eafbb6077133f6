# A router that is slow to answer made a slow link

## Who found it
An independent test against reports from the field.

## How it showed
Hops answered in 5, 87 and 9 ms. The link into the second got 41 ms, and was named the slowest.

## Cause
No hop's time was checked against those behind it.

## Fix
An address is slow if a later hop answers sooner, by twice the error. Its links get no delay. This is judged over all flows, since most cover only a few hops.

## Test
`test_a_router_that_is_slow_to_answer_makes_no_slow_link` in `tests/maps/test_delays.py`.

## Cost
No link of four `plain` networks lost its delay. A slow last router has no later hop, and is not noticed.
