# A block alone gave `link_down`

An independent test of the monitoring fixes found it, on real processes.

## How it showed
Two origins routed prefixes 1 to 3 by `x`, and 4 to 6 by `y`. Blocking 1 to 3 gave `link_down` for the working link to `x`. A returned link that the map lacked relapsed in the same way.

## Cause
Since b5c8825a, any prefix of the origin stood in for a blocked one, and its usual way was read as a way round the link.

## Fix
A stand-in counts against a link only if the map lists the link on its own path (`stand_ins.across`). Only flows that have crossed a returned link can show its relapse.

## Test
`test_flows_that_never_crossed_a_link_do_not_show_it_down` and `test_flows_that_never_crossed_a_link_show_no_relapse` in `tests/monitor/test_stand_ins.py`.

## Cost
Up to 64 path look-ups for each blocked flow of a link, at each check.
