# A pair's own longer way was not listed

## Who found it
The audit.

## How it showed
A pair's replies from past the end of its tree's ways were listed without the hops that lead to them. See [the first fix](longer-way-ended-in-unknown.md).

## Cause
Only a tree's own steps made its branches.

## Fix
Proved links are followed back from such a reply to the path. They are listed if one turn-off is the likeliest, and a flow of that length then ends.
Leading a spine that lacks a step on by its only link mended 15 of 4,800 paths on `small` 114. It also completed paths that an outage had cut, and was removed. Both sides of this table still had it.

| | wrong or unknown, in ten warm rounds of 180 paths | in eight other maps |
|---|--:|--:|
| before | 43 | 550 |
| only a way that has no equal | 22 | 510 |
| **equal ways from one turn-off** | 0 | 501 |
| any cheapest way | 0 | 496, but more with a false address |

## Test
`test_every_long_way_that_a_pair_met_is_listed` in `tests/planner/test_last_map_forecasts.py`, and two in `tests/maps/test_false_branches.py`.

## Cost
No probes, and a table of 8 bytes a link. About one in eight of the paths that change gets a false inferred hop.
