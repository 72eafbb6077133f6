# `diff` with a side map blamed a link that worked

When core-1 > core-3 failed, one origin's paths also left core-0 > core-1. A whole map clears that link by other origins' traffic. A side map has none, so the tie went to the link nearest
the vantage, and the failed one "only lost its traffic". With one vantage, a link that too few probes had crossed was no suspect at all.

Now, if either map is a side map, such links are candidates too, and all are given as equals. None is listed as bypassed.

The wider map cannot break the tie: either failure moves the side map's paths in the same way. That a link once carried other traffic does not show that it still works.

Test: `tests/maps/test_side_diffs.py`.
