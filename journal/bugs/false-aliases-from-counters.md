# False aliases from counters that run side by side

## Who found it
The project's own audit: 4 of 20 real rounds had a few.

## How it showed
Two routers were published as one. On scripted crowds of counters with similar values and speeds, 20 seeds each:

| crowd | false aliases before | with a bound of 1e-8 and changing sides | and weaker credit for wide gaps | and no id twice, anywhere |
|---|--:|--:|--:|--:|
| three idle hubs near zero | 1 | 1 | 0 | 0 |
| 20 ids a second, near zero | 1 | 0 | 0 | 0 |
| 60 a second | 3 | 1 | 0 | 0 |
| 20 a second, near 2^31 | 831 | 37 | 21 | 0 |

## Cause
Far from zero, one pair of readings settled a match, on the belief that counters are scattered. Near zero, a turn counted as odds of 10 even where our own probes to both routers moved the counters by
50 ids between readings. And only one side was pushed, so a slightly faster counter kept up.

## Fix
Every match takes turns until its doubt is below 1e-8, whatever the topology hints and however lonely the counter seems. The sides change every three turns, a turn with a wide gap counts for little,
and two counters that have given the same id never match, at any value.

## Test
`test_counters_that_run_side_by_side_stay_apart` in `tests/aliases/test_false_aliases.py`.

## Cost
Scripted routers, virtual time: 4.2 to 10.8 probes an address for scattered counters, and 9.4 to 16.1 near zero. The wait after the last address went from 3 to 12 s, and from 8 to 12 s.
`test_scattered_counters_are_all_found_with_few_probes_and_a_short_tail` follows: 4.5 to 12 probes, and 4 to 15 s.
With the check for firewalls, five `small` rounds found 95 to 98% of the pairs of routers that give a signal, where they had found all.
