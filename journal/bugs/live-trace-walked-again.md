# A live trace behind a per-packet balancer ran out of time

A trace that ends in silence asks each silent hop again, and starts over if one answers, since the silence may have been an outage. Behind a per-packet balancer with branches of two
lengths, the last router answers the first silent hop every other time. Three walks of 20 s used up the trace's minute.

Now only a router that the trace has not met, or an answer at its furthest hop, starts it over. `tests/shard/test_live_paths.py` bounds each such trace by one walk's time.
