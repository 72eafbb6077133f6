# A path went on past a last hop that a longer way had reached

## How it showed
Warm rounds on the first release's test network missed the gate for paths. A missed alias was blamed, but mending that changed no verdict in the round that was examined.

## Cause
A pair's probes met a branch that its tree lacks. Routers past the spine's end made the path go on, and it ended in `unknown` though the furthest reply was the last hop's own.

## Fix
Such a path ends at that reply. With this and the two changes to nodes, six seeds went from 89.7 to 98.0% of 300 paths to 95.0 to 100%. Five had missed the gate, and two still do.

Later, a leader's own census flow was traced back wherever its tree could not explain its length. Six seeds then had 96.1 to 100%, and all passed the gate, for 1% more probes.
Tracing members' flows back changed nothing on four seeds, and was not kept.

## What is left
Where only a member's flow met the branch, the hops that lead to the pair's replies are not listed, so no one flow runs through the list.

## Test
`test_a_longer_way_that_the_tree_lacks_ends_at_the_last_hop`, in `tests/maps/test_false_branches.py`.
