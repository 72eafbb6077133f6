# An inferred detour shifted a silence to a hop that answers

## Who found it

The audit of a full-size round at f1495a2: 20 false silent hops.

## How it showed

They lay in four pairs of vantage and tree. Each path had a branch that its vantage's flows never take, and that was longer than the true ones.
In 19, the pair had a probe at the silent hop that had gone past the end of a shorter flow. In one, a true branch gave the silence two right neighbours.

The audit was right, and had been lucky: its 10,000 random pairs had none, but 750,000 others had 76, from 22 vantages.

## Cause

A list can show a silent router at only one of its distances. It took the spine's, and else the longest flow's. But wrong inferences are mostly detours:
16 of the 18 that I read were too long. So the list chose the flow that was likeliest to be false.

## Fix

Of the flows with the fewest silences, it takes one whose silences the vantage met on the way to a further router, and else the one where they come earliest. The spine has no preference.
Only the reader changed, so stored maps gain too. All figures are from that map.

| rule | false, of 675,361 suspects | of 750,000 random pairs | points of paths |
|---|--:|--:|--:|
| before | 20 | 76 | |
| `unknown` if the pair's probe may have been past the end, and its last hop answered at that hop | 1 | 76 | 0.00, and 12% of the right suspects that are silent there |
| `unknown` if another branch answers there, and the vantage met no silence | 19 | 0 | -3.6 |
| the earliest silence, where the spine's is out of the question | 18 | 13 | 0.00 |
| **met, or else earliest** | 0 | 7 | -0.04 |

The last two rows judge again all paths that had an untrue silence, and a sample of the others with weights.
Without "met", a false shorter branch gave one `small` map a false silent hop.

What is left is [a false branch that is shorter](silence-on-a-false-shortcut.md).

## Test

`tests/maps/test_shifted_silences.py`. `test_two_branches_in_a_row_do_not_move_the_spines_silences` pinned the spine's preference, for a vantage that had met nothing.
It now asks for the exact flow with the least silence.

## Cost

A list may end before its longest branch does. On that map, about 0.2 points of branch recall and of traceroutes held.
