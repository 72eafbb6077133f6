# A diamond was lent through a router that answers from its egress

## Who found it

Two developers of the planner, models, by setting wrong paths against the truth.

## How it showed

One false address spoiled 4.4% of the paths of a `medium` round, and 2.6% of `small` `field` 23.

## Cause

Such a router is a node for each of its next hops. A tree that is balanced there makes a diamond at the router *before* it, which other trees then
borrowed, though the choice is not that router's.

## Fix

No diamond's side is lent if it begins with one of several nodes of one identity, whose address was followed by the other end of its link.

| sides that are not lent | paths, on those two maps | branches, on five maps |
|---|--:|--:|
| none | 95.3, 95.1 | |
| into any identity with an egress | 99.7, 97.7 | -0.2 to -1.7 |
| into an egress that does not lead straight to the diamond's end | 98.3, 97.7 | -0.2 to -1.0 |
| as above; taken | 99.7, 97.7 | -0.1 to -0.9 |

## Test

The rule has since given way to [one test of all borrowed links](../paths/borrowed-links.md), and its test to
`tests/maps/test_branches.py::test_no_diamond_is_lent_where_the_flows_of_all_trees_keep_to_one_side`.

## Cost

No probes, and the branches above. All five maps were tuned on.
