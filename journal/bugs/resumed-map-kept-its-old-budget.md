# A resumed `hopfleet map` kept the interrupted run's budget and blocklist

The leader takes this run's inputs if it finds no record in the control store. When the record became two keys, it was read as a dictionary, which is never `None`, and mypy allows that comparison.
Three tests of interrupted rounds timed out, which looked like a slow planner until `status` showed the old rate. No release had the bug.
