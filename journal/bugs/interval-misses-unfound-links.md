# The estimate of links missed the truth

## Who found it

The project's own records.

## How it showed

`narrow` seed 77108 claimed at least 98.3% of links and had 97.2%. Two `meridian` maps claimed 0.2 and 0.5
points too much.

## Cause

The low end counted addresses that few flows met. But the planner follows such finds up, so that map had 2 of
them and lacked 39 links. The sample also stopped after 4 silent hops, and believed outages and outdated
answers.

## Fix

The low end adds 0.09 links for each router with several next hops, from the searches' own stopping rule, and
each address into which no link was proved. That map now claims 96.5%.

The interval held on the five maps that it was chosen on, and on 15 later runs, 8 of them on fresh seeds. That
is too few to show 19 in 20, and `meridian` was not run. The interval for paths held in every one of some 30
runs, and is unchanged.

## Test

`tests/maps/test_estimate.py::test_the_low_end_allows_for_branches_that_left_no_sign`.

## Cost

The interval is 1.5 to 2.1 points wider on `small`.
