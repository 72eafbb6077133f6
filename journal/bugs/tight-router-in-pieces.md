# A tight router in pieces dropped half its replies

In 3 of 20 seeds of `test_unlisted_core_is_tight`, a core router of 10 a second dropped over half its replies for a whole round. Its three ingresses stayed apart.
Each drained the bucket for the others, so no bucket explained one's misses, or only one of 20 a second did. A later fit also raised a limit of 10 back to 20.

| attempt | seeds that fail |
|---|---|
| Misses never raise a limit | the same 3 of 20 |
| That, and halve a limit that has not ended the drops | 1 of 20. One piece fell to 1.25 a second, while another went on without a limit |
| A router that misses a third of its probes gets the commonest limit | 1 of 40 |
| The first and the third together, which is kept | 0 of 40 |

An outage of some seconds then gave the commonest limit to a router that had just answered five times as fast. One that has outrun a limit no longer gets it (`tests/budget/test_learned_limits.py`).
A slow one behind a per-packet balancer still may. `field` 3323 had 1 false limit after 700 s.
