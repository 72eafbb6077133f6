# A live trace was "as mapped" where the next round found a change

## Who found it
A comparison of `trace` with `history`, on 38 edits of one path.

## How it showed
| the flow now | `history` | `trace` |
|---|---|---|
| enters a mapped router by another link | changed | as mapped |
| meets silence in the place of a mapped router | cannot tell | as mapped |

An independent test found the first kind too: a prefix moved to a last hop that another prefix is balanced over, and 12 of 12 traces were as mapped.
On 11 more edits both found a change, and named it otherwise. Mostly a path that is cut short is `path` for `history`, and `ending` for `trace`.

## Cause
A trace took any address of a mapped router for the mapped one, and no reply for no news.

## Fix
The first is now `branch`. The second is `unconfirmed`, unless the map has a link across that silence. Without that exception, 14% of unchanged traces on one network were in doubt.

## What is not shared
`diff`, `history` and the page use `maps/changes/`. It compares all ways of two maps, and calls a change only what a repeated probe proves.
A live trace is one flow that no round need have sent, so those rules would leave every changed trace `unconfirmed`. It keeps `api/comparison.py`.
The shared comparison also reads two whole indexes: which links either map lacks, and which probes both rounds sent. A trace would have to be built into a map first.
The monitor knows what its very flow met before, and keeps `monitor/courses.py`. It asks whether a flow has left a link or stopped arriving, and confirms that with further probes. A trace must name a change from one look.
Read side by side, those two share only the test of whether a hop is on the listed path, a line in each. So joining them would remove no code, and they were left apart.

## Test
`tests/api/test_one_comparison.py` holds the two verdicts together. `test_a_trace_is_compared_with_the_map` expected "as mapped" of a silent hop, and now expects `unconfirmed`.

## Cost
Of 300 unchanged traces on each of two `small` networks, 4 and 10 more are `branch`.
