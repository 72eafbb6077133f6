# A warm round kept paths that had changed

## Who found it

An independent tester of the map's truth, a model. A tester of the operator's tools found the moved vantage too.

## How it showed

After origins changed transit, 160 to 176 of 192 paths still ran through the old one. A vantage that had moved
kept its old gateway in 20 to 30 of 48 paths. One whose silent first routers began to answer lost its paths.

## Cause

One probe near the last network vouched for a whole old path, if anybody had seen each of its links toward
anything.

## Fix

Every round is traced in full. The replay, the checks, the rotation and the inheritance of branches are deleted;
24925d3 removed them, and 5ea5549 has the code. A probe behind each fork of each old path would have cost about
as much as a walk.

`diff` needs like probes in both rounds. So each vantage's first walk has the same flow in every round, and the
flow that crossed each link of the last map is sent again (`planner/encore.py`). A successor that finds trees
which 5ea5549 took over in mid-round traces its targets again; that round's saved links and aliases stand.

## Test

`tests/planner/test_stale_maps.py`, and the last test of `tests/planner/test_rerouting.py`.

In `test_warm_rounds.py` the assertions that pinned a warm round's savings went, with the test of the replay's
shares.

## Cost

Three evolved networks of 199 prefixes, in virtual time. The new figures include the other fixes of the same
day.

| | 5ea5549 | now |
|---|---|---|
| probes of the warm round | 15,022, 12,704, 17,154 | 41,592, 26,205, 32,322 |
| pairs that `diff` proves rerouted | 132, 212, 188 | 118, 188, 189 |
