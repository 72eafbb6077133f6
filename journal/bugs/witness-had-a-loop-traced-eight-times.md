# A witness had one loop traced eight times

A warm `small` round (seed 41, `refusing_unused=0.5`) took 530 s, of which one looping prefix took 400.

Witnesses take no long look. In a loop with a silent router, one stops at whichever turn it meets, and calls the prefix dark there. That address can seem to lie past the last hop, so the prefix is traced again.
The stop was acquitted only if that trace ended just as the witness's had. It ended in a loop, so the same witness felled the same end up to eight times, at 15 to 70 s each.

Now the stop is also acquitted if the witness's own vantage has met that address and then looped.
Test: `test_a_witness_that_takes_a_loops_silent_router_for_the_end_is_heard_once`.

Each *other* address before such a silent router still costs one more trace. That prefix has at least five, and its census alone still takes over 460 s, where it took 577.
