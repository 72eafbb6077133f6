# A late vantage got the neighbours' paths toward prefixes that it routes differently

## Who found it

An independent tester of the fixes, a model.

## How it showed

One vantage of four takes another upstream toward 6 of an origin's 36 prefixes. When its agent started late, all 6 of those paths
were wrong, in a map that was not `partial`.

## Cause

A vantage that is caught up walked only toward each tree's own prefix. The members had been compared with their trees without it.

## Fix

It now compares every member with its tree, and every tail with its base. A prefix that differs gets a whole tree, from all vantages.
A spot that was given up for an absent agent is made up in the same way. This is done in jobs that afford as many spots as they have
vantages. In a larger one, most vantages compare nothing even if they are on time.

## Test

`tests/planner/test_shared_ways.py::test_a_late_vantage_compares_each_prefix_with_its_tree`.

## Cost

The spots of one vantage, for each class that it has missed.
